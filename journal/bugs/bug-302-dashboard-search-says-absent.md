# Bug 302: the dashboard's search says "absent" for a match

**Cause.** The box promised a key, a name or a number, but the default kind was a key. A read does not say that a resumable match has a record, unless a credit is held for it.

**Fix.** The default kind asks for all three. `/v1/holding-delegation` names the resumable match. A field in every read was rejected: it would cost each record a byte, and go stale in a watch, which reports nothing when a match is abandoned.

**Test.** `lookup.test.js`.
