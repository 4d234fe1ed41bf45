# Bug 87: a host's fault counted as the program's, and the reverse

- **Found by** the independent test of programs and data.
- **Symptom.** Under `ulimit -v`, a module that another executor compiled ended its match as `program_failed`. A match whose ticks returned `Err` left its region although an executor there was idle.
- **Cause.** Every failed allocation of the compiler counted as exceeding the module's 512 MiB. Every program error made successors avoid the lease.
- **Fix.** A crash of the compiler under a limit of less than 1 GiB of address space is the host's fault, so the match moves. From block version 5 on, successors avoid only the leases that could not load the program.
- **Cost.** On such a host, a module that really exceeds the limit takes five attempts and a move before it fails.
- **Tests.** `blames_the_host_for_an_allocation_that_fails_below_its_address_space_limit`, `only_a_failure_of_its_host_makes_a_successor_avoid_a_lease_of_its_region`; the cases `programs/host-memory-limit-fails-program` and `programs/rejected-ticks-leave-region`.
