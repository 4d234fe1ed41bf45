# Bug 136: the browser bundle exceeds 200 kB

**Found by** CI. The bundle has 204,306 bytes with brotli.

**Cause.** The fixes of bugs 9, 11, 18, 26 and 27 added code to the SDK. They stay, because those bugs misplaced money or gave wrong answers.

**Fix.** The instances of `BTreeMap` were 49 kB of the module. A sorted `VecDeque` replaces them (9 kB of the bundle). The module also omits the decoders of four responses that only executors and operators request,
and does not inline the codec of an operation (3 kB).

**Cost.** An insertion or a removal in the middle of the SDK's ordered maps takes linear time.

**Test.** The size test in `clients/typescript/test/module.test.js`, with its limit unchanged.
