# Bug 274: a C `delegate` that had timed out still sent its resume

- **Found by** a review of the fix of bug 197.
- **Symptom.** `delegate` timed out in `leasehold_call` while it resumed a match whose executor had died. Seconds later the client sent the resume, which locked the keys in a delegation without a handle.
- **Cause.** A remainder of bug 197. The timeout releases the handle, and withdrew only its request for a new delegation.
- **Fix.** It also withdraws that handle's resumes, whichever call opened it, so `attach` with `auto_resume` or `replay` is covered too.
- **Cost.** If the withdrawn transaction was lost, the other handles of its batch resume after its expiry, normally 10 s later.
- **Tests.** `stops_the_resume_of_a_handle_whose_open_timed_out_and_repeats_the_others`, and the case `sdks/c-timed-out-open-resumes-later`.
