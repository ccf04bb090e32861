# W20: the dry run of `recover` reported a paused survivor as current

**Found by** a model tester of the operator's tools.

**How it showed.** After a pause of 43 s, every shard had last had a leader "3s ago". The recovery lost writes that were 44 s old.

**Cause.** The time was a difference of ticks, which stop during a pause. After it, a replica also acts as the leader for a moment,
or reads a lost leader's buffered messages.

**Fix.** The host records gaps of over 1 s between ticks, with the clock. Contact within 5 s after a gap counts as contact at its start.
The same case now reports 46.6 s.

**Test.** `TestDryRunCountsAPauseAsTimeWithoutALeader` failed before the fix.

**Cost.** A replica that caught up within those 5 s is reported as older than it is.
