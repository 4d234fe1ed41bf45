# Bug 116: `key retire` prints "withdrew key" for a key that stays valid, or that a restore revives

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** (a) the key files market.eu and market.us share market.previous.key (the documents' key files end in .key, but any name is accepted). The second `rotate` advises `key retire market.us`, which reports market.eu's old key as withdrawn and deletes its file. It still writes. (b) `--restore`, a second site of bug 35: the old key was already withdrawn through a copied profile; `retire` with the deployment's profile records nothing, and a restore revives it.
- **Cause.** cli/src/operator/keys.rs:92 skips the withdrawal and its record if this principal lacks the key; :60 and :111 replace the extension.
- **Open.** Fix idea, untried: append to the key file's name instead of replacing its extension, and always record the withdrawal.
- **Test.** The case `operator/retire-reports-key-that-stays-valid`.
