# Bug 467: a second archive deadlocked `manage restart`

- **Found by** the independent test of the operator's tools.
- **Cause.** The old archive served only the archives that it listed at its start, and was not safe to restart until the new one had copied.
- **Fix.** An archive appends a proof of its TLS certificate to the signature of its request, so it needs no listing. 0.2.0 refuses that, and gets the old request next. For such a peer, `manage wait` reports the refusal and returns, and `manage restart` does not wait for an archive that lists none of the others.
- **Rejected.** Calling the old archive safe in `status`: operators also ask that before they replace a disk.
- **Test.** The case `deployment/second-archive-blocks-restart`, and `an_identity_proof_needs_the_clusters_certificate_its_key_and_the_challenge`.
- **Cost.** The certificate of a removed archive can copy recordings until the authority is replaced, as it can copy the ledger.
