# R464: a node that stalled in bursts was never found slow

**Status:** fixed. **Found by** a model tester.

**Symptom.** One node of six was stopped for 400 ms of every second. After 45 s it still led its shard, and search p90 was 292 ms, against 4 ms with that node killed.

**Cause.** The verdict counted samples, which the node's own ticks took. Ticks stop during a stall, so a stall of any length was one sample, and the punctual ticks around it were averaged in.

**Fix.** Each sample is weighted by the time that it covers, and a late tick also counts for the ticks that it has missed. [Measuring slowness by time](../slowness-by-time.md) has the design.
Such a node is now slow after its third stall at the latest.

**Test.** `TestNodeThatStallsInBurstsIsSlowUntilTheyEnd` in `slowness`, which has the tester's cycles.
