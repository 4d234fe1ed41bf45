# Bug 210: `add_keys` on a closed handle charged the fee

- **Found by** a lead from the independent tests.
- **Symptom.** On a detached or displaced handle, the keys were locked and the fee was paid. The call then failed with `outcome_unknown`.
- **Cause.** The call used its handle only after the ledger transaction, to read the added keys.
- **Fix.** It fails first, with the reason why the handle closed. After the name's outcome it still asks the ledger, which can then only refuse, or repeat an earlier result.
- **Test.** `join_on_a_closed_handle_is_refused_before_it_pays`.
