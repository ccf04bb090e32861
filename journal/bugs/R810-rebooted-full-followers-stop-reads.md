# R810: reads stop after two followers with full disks reboot

**Status:** open. **Found by** a model tester of [quorum reads](../quorum-reads.md).

**How it showed.** Another program kept the disks of both followers full, and deletes used up their reserves. Some deletes stayed in the leader's log without an outcome.
The followers then rebooted in turn, while the leader kept its term. No node answered a read of another record until the space was freed. Nothing was lost or stale.

That happened in 3 of 19 runs, with several variants of the load. It did not happen in 11 runs of 0.6.0, or in 9 runs with restarts that kept the run directory.
So few runs do not prove either difference. Most runs pass because the leader refuses proposals in time, or a restart frees about 2 MB, which is enough for the deletes.

**Cause,** from the code and the logs. A rebooted follower's vote floor is the last entry of its peers, including the leader's uncommitted ones, and `getReadBound` reports at least that floor.
With both followers rebooted, every read index is therefore an entry that neither can store. With one, the third answer lowers the index. Release 0.6.0 reads at the leader's commit index.

**Fix.** None has been attempted. Once the leader has reported its commit index, a follower's bound only has to cover the commits of the two followers, so the floor from the leader could be left out.
That needs a second bound in the message, and a safety argument for two outdated disks.

**Test.** `r810_rebooted_full_followers_stop_reads.py` in `test/knownbugs/scripts` is expected to fail when its race occurs.
