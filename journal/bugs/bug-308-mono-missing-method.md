# Bug 308: `ApplyAsync` threw on Mono

- **Symptom.** `MissingMethodException` for `ReadOnlySpan.GetPinnableReference`, at the first transaction.
- **Cause.** `fixed` calls that method. netstandard2.1 declares its result with a required modifier, and Mono 6.8 finds no such signature.
- **Fix.** The driver pins `MemoryMarshal.GetReference`.
- **Tests.** `scripts/compile-mono-aot` fails on any method of the SDK that Mono cannot compile, also one that no test calls. It named this one, and no other.
  The conformance suite then runs under `mono --full-aot`.
