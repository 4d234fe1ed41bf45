# Bug 116: `key retire` prints "withdrew key" for a key that stays valid, or that a restore revives

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** (a) the key files market.eu and market.us share market.previous.key (the documents' key files end in .key, but any name is accepted). The second `rotate` advises `key retire market.us`, which reports market.eu's old key as withdrawn and deletes its file. It still writes. (b) `--restore`, a second site of bug 35: the old key was already withdrawn through a copied profile; `retire` with the deployment's profile records nothing, and a restore revives it.
- **Cause.** cli/src/operator/keys.rs:92 skips the withdrawal and its record if this principal lacks the key; :60 and :111 replace the extension.
- **Fix.** A key file with another extension than `.key` uses `FILE.next` and `FILE.previous`. `retire` refuses another principal's key, and always submits the withdrawal, which records it.
- **Test.** The case `access/retire-reports-key-that-stays-valid`. `access/retire-records-absent-key` has the restore.
