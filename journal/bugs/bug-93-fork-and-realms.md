# Bug 93: an inherited C client blocked, and bytes of another realm were refused

- **Found by** the independent test of the SDKs' hosts.
- **Symptom.** In a forked child, `leasehold_free_client` never returned. Under jsdom, a `Buffer` was not a valid value.
- **Cause.** The destructor waited for a thread that only the parent has. `instanceof Uint8Array` is false for another realm's array.
- **Fix.** A fork handler marks inherited clients. They act as null clients, and freeing one leaks it, which also keeps the parent's slots. TypeScript checks the array's tag.
- **Tests.** The cases `sdks/c-free-blocks-after-fork` and `sdks/bytes-of-other-realm-are-refused`, which do not depend on timing.
