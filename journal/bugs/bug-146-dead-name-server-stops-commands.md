# Bug 146: slow name lookups stopped the operator's commands

- **Found by** the independent test of the operator's tools.
- **Symptom.** With lookups of 5 s, `backup`, `status` and `transfer-leadership` failed after 2 s, and `manage wait` never returned.
- **Cause.** Their short timeouts covered a new process's first lookup.
- **Fix.** The lookup precedes the timeout. `status` asks again for up to 12 s while no node answers, and `curl` gets 15 s.
- **Tests.** The case `deployment/dead-name-server-stops-operator-commands`.
