# Bug 82: a webpack build needed a declared character set

- **Found by** the independent test of the SDKs in browsers.
- **Symptom.** On a page without a character set, a production build failed with "WebAssembly.Module(): length overflow".
- **Cause.** The module's data section was a string with escapes for the bytes above 127. The minifier replaced the escapes with the characters, which the browser decoded as Windows-1252.
- **Fix.** The string's value is ASCII: the decoder expands its own escapes.
- **Tests.** "the module's text is ASCII" in `clients/typescript/test/module.test.js`, and the case `pages/webpack-build-needs-character-set`.
