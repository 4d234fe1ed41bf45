# Bug 100: stopping an executor during a ledger outage reverts matches

**Found by** a review of the documented limits.

**Cause.** A drain needs the ledger, and the systemd unit killed it after 15 minutes. An idle executor exited as soon as its lease was suspended,
so the ledger later placed matches on a lease that nobody served.

**Fix.** The unit has `TimeoutStopSec=infinity`, and a drain ends only once the ledger has committed it or ended the lease. The simulator's exemption for such exits is gone.

**Cost.** `systemctl stop` of any executor, also an idle one, now lasts as long as the outage, and for ever if the process hangs.
A second signal or `manage kill` ends it. A host's shutdown still kills it at systemd's own limit, by default after 30 minutes.

**Tests.** `ends_an_idle_drain_only_once_the_ledger_knows_of_it` in `crates/executor`, and `deployment/stop-timeout-kills-drain`.
