# Bugs 362 to 364 and 368 to 370: stops and starts under an orchestrator

All were found by an independent test, and each has a case.

| Bug | Symptom | Fix |
|---|---|---|
| 362 | Both archives stopped before the executors' drain, since each counted on the other. | The lower index goes first, and the last one stays until the ledger has stopped. |
| 363 | Stopping voters exited during an election, and a draining executor rolled back. | The ledger counts as stopped only after 10 s without a leader. |
| 364 | An archive was safe to stop while the other was still copying recordings. | That one counts as current only afterwards, also for `/readyz/current`. |
| 368 | A needed voter took a partition for the stop of the whole ledger. | It must have seen the others stopping. A voter that is the only one left therefore waits for its `stop_timeout`. |
| 369 | A lost answer to the last permit left no start marker. | The marker precedes that permit. |
| 370 | `manage kill` uninstalled a release whose last principals it had not copied. | It fails first, unless it has `--force`. |
