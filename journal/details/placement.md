# Placement: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/internals/placement.md) leaves out. The code takes precedence.

## Utilization

Each executor reports the share of the last 2 s in which its event loop was busy, counting socket calls and checkpoints by 0.3,
since a busier loop makes fewer of them. So it is below the use of the core. It reports 100% only while it also misses ticks or refuses
transactions. `leasehold status` shows it. The ledger uses the highest report of the last 4 s, and adds the region's mean cost for each delegation that has arrived since.

## Choosing an executor

A delegation goes to the usable executor with the lowest load: the greatest of the used fraction of its `capacity`, that of its `capacity_bytes`, and its
utilization above 25%. An executor is not usable while it is full, draining, cordoned or more than two blocks late with a renewal, or from a failover until its next renewal.
A preferred executor is ignored once it has been above 50% for 8 s and exceeds the mean by a tenth. A required one is not.

With more than 8 executors, each SDK client has its own order of them, in which no host repeats until all have appeared. Its delegations, and their
successors, go to the least loaded of the first 8. It moves on to the next 8 when those all exceed the mean count by a quarter plus 32 delegations, or
a utilization of 50% and the mean by a tenth. So a game server needs few connections, and loses only a part of its matches with one host.

A [standby](../../docs/reference/standby.md) is in another [zone](../../docs/internals/placement.md#zones) if there is one, and otherwise on another host. Among those, executors below the ceiling come first, then those that have
the fewest of this primary's groups, and then the least utilized.

## Rebalancing

Every 8 s, an executor that is above 50%, and above its region's mean by a seventh, gives its excess to the others. That includes delegations that named it.
Its load is the mean of the last 6 s, corrected for the delegations that have come or left since.

| Delegations | How they leave | Limit per round |
|---|---|---|
| With a standby | Their group [switches](../../docs/reference/standby.md) to the least utilized executor in another zone or on another host, and stays protected. | 64 groups |
| Others | They move to successors, which pauses them for a block. So the excess must have lasted 8 s, and the load must be above 70% or twice that of another executor. Idle ones stay, and so does one that alone exceeds the excess. | One per 10 writes of the budget |

A moved delegation whose region has no other usable executor by then continues as a successor on the same one.

The same round replaces a standby that its primary's failure would leave above 50%, and a seventh above an even share. That pauses nothing.

A drain switches each group to its standby, unless that would then be above 50%, and 5 points above the mean, or lacks capacity, or is cordoned. Such a group goes to the least utilized executor with capacity.
The ledger refuses any switch to a full or cordoned executor, and a draining primary then moves the delegations.

## Admission

The ledger learns what delegations cost only after they have run for about 3 s. Until then an empty cluster takes about 200 per executor. It admits more than
fits if a burst costs far more than the running ones do, or over 0.3% of a core each in an empty cluster, if idle delegations become busy, or if
most of the load is socket calls that cannot be batched, as with a connection per player.
