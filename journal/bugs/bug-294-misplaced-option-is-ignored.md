# Bug 294: TypeScript ignores the option of another method

**Cause.** One list of names served all methods, and the core was told to ignore unknown arguments. JavaScript also drops a surplus argument, so `game.resume({ program })` reached no check at all.

**Fix.** Each method has its own list, which the compiler compares with its type. `guardMethods` wraps every method, and treats a plain object in any other position as options of which none is known, so a new method is strict unless it is listed. The core's lenient mode is deleted. Leaving the check to the core alone was rejected: it never sees surplus arguments, and the SDK overwrites some names, such as `slot` in `issueToken`.

**Tests.** `sdks/misplaced-option-is-ignored`, and `setup.test.js`, which also has the unknown keys of a profile.
