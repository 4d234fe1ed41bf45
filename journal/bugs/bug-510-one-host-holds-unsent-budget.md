# Bug 510: one host could make every other host's large read fail

- **Found by** reading the code, after a lead of the independent test of the guards. It was not reproduced on processes.
- **Cause.** Unsent answers, watches, HTTP responses, events and pages of history each had a budget that one host's slow readers could hold entirely, for as long as they read a few bytes every 10 s.
- **Fix.** `UnsentBudget` replaces all five. One host gets 448 of its 544 MiB, which leaves room for the largest response.
- **What failed.** 384 of 512 MiB: one client could no longer have the five largest responses that an existing test requires.
- **Test.** `one_host_leaves_room_for_another_hosts_largest_response`.
- **Cost.** Each budget is 32 MiB larger. Two hosts together can still fill one.
