# Bug 492 (open): a move disconnects a distant player

- **Found by** the independent test of the core, from a round trip of 460 ms with TLS.
- **Cause.** A successor gives undecided slots a fixed 4.5 s. A player needs about ten round trips: a connection to a voter, two look-ups, a connection to the executor and the open.
- **Possible fix, not tried.** Name the successor's address when the channel ends, as a switch does.
- **Test.** `presence/move-disconnects-distant-player`, an expected failure.
