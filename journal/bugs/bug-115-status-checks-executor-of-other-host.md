# Bug 115: with executor hosts NAME and NAME-1, `manage restart` checks the wrong host and ends matches

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** `init` accepts both names (as in `eu` and `eu-2`). `status --wait-until-safe NAME-1` matches the first process of host NAME, says safe, and 3 of 4 matches end without a successor (returned, resumable; nothing rolled back).
- **Cause.** cli/src/client/status.rs `find_safety` (line 188) prefers an exact process name to the host; deployment/src/host_list.rs `check_names` allows the collision.
- **Fix.** A name is safe only if it is safe both as a process and as a host.
- **Test.** The case `monitoring/status-checks-executor-of-other-host`.
