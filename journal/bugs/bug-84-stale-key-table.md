# Bug 84, in the SDK: a handle used the keys of its last snapshot

- **Found by** the independent tests of a studio's backend and of the SDKs.
- **Symptom.** After `releaseKeys`, `issueToken` refused a `readable` that hid the released key. A conflict's `records` lacked a changed key that was created after the last snapshot.
- **Cause.** Both used the key table of the handle's last snapshot.
- **Fix.** An applied release removes its keys from that table, and a conflict reads the changed keys too. A key that another handle releases stays in the table until the next `read`.
- **Tests.** Two in `client-core/tests/core/handles.rs`; the case `sdks/conflict-lacks-changed-records`.
