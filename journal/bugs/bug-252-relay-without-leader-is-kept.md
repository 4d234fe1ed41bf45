# Bug 252: a client kept a relay that had itself lost the leader

- **Found by** the independent test of clients.
- **Symptom.** When the clients and one voter lost the leader, 5 to 9 of 20 writes got `unavailable` after 30 s, although three other voters could relay them.
- **Cause.** The client kept its relay while that sent any bytes, and a refusal is bytes. A refusal that named no other leader changed nothing.
- **Fix.** After such a refusal, or `Undecided`, the next tick moves to the following voter that can relay. It stays only if there is no other.
- **Cost.** During an election, a relaying client's retries rotate among the voters. A move repeats the transactions that the former relay has not answered.
- **Tests.** `tries_each_voter_when_relays_have_no_leader`, and the case `connections/relay-without-leader-is-kept`.
