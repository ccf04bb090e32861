# T10: a create is refused although `status` reports room

**Found by** a model reviewer of the fault tests, as the cause of the wait in [T5](T5-checker-gaps.md).

**How it showed.** Indexes of a full cluster were dropped, and `status` reported free capacity on every node. In 5 of 10 rounds, the next create got `CAPACITY_EXCEEDED`
with the former limit, for up to 0.3 s. After a wait of 2.5 s, none of 5 did. Release 0.4.0 refused 4 of 5. A refused create has no effect.

**Cause.** `status` asks the nodes. The leader takes an entry's `RecordLimit` from polled reports, and an idle one polls once a second.

**Fix.** Before it proposes a write whose creates may exceed the limit, the leader polls its responsive peers and recomputes the limit.
Waiting writes share one such refresh, and a node starts at most one in 100 ms. After 500 ms, which is also how long `status` waits for a node, the write proceeds with the earlier reports.

**Tests.** `TestCreateSucceedsOnceStatusReportsCapacity` failed in 3 of 3 runs without the fix. `TestOnlyCreatesBeyondTheRecordLimitWaitForReports` checks which writes wait.
The lower-memory-limit tests no longer wait 2.5 s. The script had 5 of 5 creates refused before the fix, and 0 of 15 after it.

**Cost.** Not measured. By design, a request with a create beyond the limit waits for up to 100 ms and one poll, or for 500 ms during a peer's first 2.5 s of silence.
Near the limit, the leader reads the record of each put and upsert once more.

**Limit.** Refusals for disk space and keyword memory still follow the periodic reports.
