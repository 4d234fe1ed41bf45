# Bug 421: a few dozen concurrent reads exhausted a node's memory

- **Found by** the independent test of the store. 32 reads of 1,024 large records took a node from 0.4 to over 5 GiB.
- **Cause.** Each wait for the store starts another thread, so threads did not bound the answers under construction. A connection took a permit only after a turn that had read the store, and HTTP listings and watchers took none.
- **Fix.** A session defers a query until its driver has reserved `estimate_max_answer_bytes` from `AnswerBudget`. That covers TCP, WebSocket and HTTP. Answers of up to 5 MiB and larger ones have 128 MiB each, hosts take turns, and a wait of 1 s ends with `overloaded`. A reservation never outlasts a turn, so a client that does not read holds none.
- **Tests.** `largest_requests_get_responses_and_exhaust_no_memory`, `query_waits_for_its_answer_limit_and_delays_no_smaller_one`, `largest_reads_run_two_at_a_time_and_delay_no_smaller_one`, and `limits/concurrent-store-reads-exhaust-memory`, also with `--listings`.
- **Cost.** A node computes at most 2 reads of 1,024 keys, or 31 pages, at a time, even if their records are small. A turn with a read of over 4 keys takes one uncontended semaphore.
