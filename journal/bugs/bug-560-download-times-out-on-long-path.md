# Bug 560: a first download on a long path cost the lease

- **Found by** the scripted runs for bug 434, at 1.6 s each way.
- **Cause.** The downloads' window had never measured the path, so a request for a grant timed out after 1.6 s. That cost the only connection.
- **Fix.** Its timeout includes the round trip of the [renewals' datagrams](../datagram-renewals.md).
- **Test.** `keeps_every_lease_while_tcp_stalls_after_a_sudden_delay`, seeds 0 and 1.
