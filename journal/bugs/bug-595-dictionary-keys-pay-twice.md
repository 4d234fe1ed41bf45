# Bug 595: a repeated `AddKeysAsync` with an `ImmutableDictionary`'s keys paid again

- **Found by** a lead from the independent test of the clients' fixes. Three processes paid three fees for one request.
- **Cause.** That order differs between processes, and the fix of bug 405 sorted only sets.
- **Fix.** C# sorts these keys too. A copy or a query of such a collection cannot be recognized, so its caller has to sort it.
- **Test.** `sdks/csharp-dictionary-keys-pay-twice`.
