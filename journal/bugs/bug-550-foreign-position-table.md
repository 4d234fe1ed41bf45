# Bug 550: the sink emptied an application's table `NAME_position`

- **Found by** the independent test of clients. `--table unit` deleted the 1,000 rows of the game's `unit_position`.
- **Cause.** Any existing table of that name counted as the position, and was reset if `NAME` was absent.
- **Fix.** The sink verifies the columns of both tables before it changes either, and refuses a table that lacks one.
- **Test.** `history/sink-empties-foreign-position-table`.
