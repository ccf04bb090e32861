# T10: a create is refused although `status` reports room (open)

**Found by** a model reviewer of the fault tests, as the cause of the wait in [T5](bug-T5-checker-gaps.md).

**How it showed.** Indexes of a full cluster were dropped, and `status` reported free capacity on every node. In 5 of 10 rounds, the next create got `CAPACITY_EXCEEDED`
with the former limit, for up to 0.3 s. After a wait of 2.5 s, none of 5 did. Release 0.4.0 refused 4 of 5. A refused create has no effect.

**Cause.** `status` asks the nodes. The leader takes an entry's `RecordLimit` from polled reports, and an idle one polls once a second.

**Why it is open.** No fix was built. The leader would need reports from after a create's arrival before it refuses that create.

**Test.** `t10_create_refused_below_capacity.py`, which is expected to fail.
