# Bug 552: a sink exited if its table was dropped before its first update

- **Found by** the independent test of clients. 3 to 8 of 24 sinks that started during a `DROP TABLE` exited.
- **Cause.** A missing table counted as a wrong setting.
- **Fix.** It is a temporary error, as are a table that appears and a key that disappears. The position's row is reset by `UPDATE`, so a sink that waits for it still finds it.
- **Test.** `history/early-drop-ends-sink`.
