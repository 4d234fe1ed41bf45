# Bug 35: a restore revives a key after a repeated withdrawal

**Found by** the independent test of the operator's tools. The documented repetition of a withdrawal left no record, so a restore revived the key.

**Cause.** The ledger answers `not_found`, and the command deleted its record as that of a wrong request.

**Fix.** After `not_found` it records those named rights that the principal lacks. Rights that it still has are not recorded, because the refused request did not withdraw them. `key retire` has the same omission, which is listed as a bug of its own.

**Tests.** `backups/restore-revives-key-after-repeated-withdrawal`.
