# Two suspected faults that a reading of the code confirmed

## Snapshots followed only the size of the log

An entry counts 1 KiB beyond its bytes, so 256 MiB hold up to 262,000 blocks. If each takes 100 ms, a restarted voter replays for seven hours.
A node now also writes a snapshot after 2 to 3 minutes of execution, which costs a busy ledger with small blocks more disk writes.
The test is `writes_one_snapshot_at_a_time_when_a_short_log_would_be_slow_to_replay`.

## Clients excluded the executors of their IPv6 subnet

A /64 counts as one host, and a private network often has only one. Once its clients had 1,024 connections to a node, no executor in it could connect.
The limit stays. In a full /64, a new connection now evicts the newest of the address that has the most, as among the hosts of a full listener.
A client that takes a new address for each connection can still exclude the others of its own /64.
The test is `busy_address_does_not_exclude_another_of_its_ipv6_network`.
