# Bug 329: one player's messages starved a player on a slower link

- **Symptom.** With default tokens, a player on 0.5 Mbit/s waited 12 to 27 s for each acknowledgement while another sent it messages.
- **Cause.** A token may send 256 KiB/s. Messages queued on the recipient's channel, up to 8 MiB, and its acknowledgements and updates behind them.
- **Fix.** A token's messages beyond 4 KiB/s are optional. A channel that stays blocked for 1 s loses those, and its connection gets none for 60 s. The first window still delays the recipient once.
- **Tests.** `discards_only_the_excess_of_a_players_messages_and_only_for_a_slow_recipient`, and the case `presence/messages-starve-slower-player`.

| Not chosen | Why |
|---|---|
| Drop a message when the window is exhausted | A burst would lose messages for a fast recipient, and a flood would keep the window full. |
| Drop every late message | A flood would suppress the other players' chat. |
| Refuse the sender | One slow recipient would silence it for all others. |
