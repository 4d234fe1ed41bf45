# Bug 189: two calls of `resume` or `revoke` got each other's results

- **Found by** the simulator's check that a resume's state is as fresh as a read's, with slow and cut client links as the only faults.
- **Symptom.** With a call pending, the application detached the handle and called again. The first call got a refusal although it could have an effect, and the second got a state that was older than the call.
- **Cause.** A handle that is leaving its slot refused the second call at once. The drivers match results with calls by their order.
- **Fix.** Such a call joins the pending one of its kind, and gets its result after it.
- **Cost.** None.
- **Test.** `gives_no_result_to_a_call_after_a_detach_before_that_of_an_earlier_call`.
