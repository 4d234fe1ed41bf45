# Bug 395: `state` kept lost values after an acknowledged rollback

- **Found by** the independent test of the clients. One executor crash inflated 5 to 18 of 300 Python or C# matches.
- **Cause.** Only the notice `rolled_back` replaced the language's copy. A failed transaction, a refused submission and `acknowledge_rollback` all reach the application before it.
- **Fix.** A failure with a kept state replaces the copy. An acknowledgement that overtakes its notice, which `reverted_delegation` identifies, holds the kept state until that notice, and the C library replaces the updates in between with `updates_dropped`. A refusal that says something about the handle is reported after the handle's events, so `state` is also final after an `EndedError`. During a replay, `state` keeps its values until the updates have restored them, in TypeScript too.
- **What does not work.** Dispatching the queued events inside the acknowledgement was rejected: a second thread holds one of them, and a signal handler can acknowledge inside a dispatch.
- **Test.** `sdks/state-keeps-lost-updates-after-rollback`, `sdks/state-regresses-after-revert`, `test_a_refusal_follows_the_updates_that_preceded_it`, and the conformance cases "computes each move from its state".
- **Cost.** In Python and C#, such a refusal completes its future one dispatch later.
