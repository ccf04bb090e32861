# R810: reads stop after two followers with full disks reboot

**Status:** fixed for reboots in turn. **Found by** a model tester of [quorum reads](../quorum-reads.md).

**How it showed.** Another program kept the disks of both followers full, and deletes used up their reserves. Some deletes stayed in the leader's log without an outcome.
The followers then rebooted in turn, while the leader kept its term. No node answered a read of another record until the space was freed. Nothing was lost or stale.

That happened in 3 of 19 runs, with several variants of the load. It did not happen in 11 runs of 0.6.0, or in 9 runs with restarts that kept the run directory.
So few runs do not prove either difference. Most runs pass because the leader refuses proposals in time, or a restart frees about 2 MB, which is enough for the deletes.

**Cause,** from the code and the logs. A rebooted follower's vote floor is the last entry of its peers, including the leader's uncommitted ones, and `getReadBound` reports at least that floor.
With both followers rebooted, every read index is therefore an entry that neither can store. With one, the third answer lowers the index. Release 0.6.0 reads at the leader's commit index.

**Fix.** The floor in a bound has one purpose: to cover the commits that counted an append which the disk has forgotten. All of those precede the confirmation, because a witness takes no frame of the former process afterwards,
and would have exposed the disk if it still counted such an append. A read index covers every commit that precedes its read. So the index of any read that the rebooted replica itself begins is a valid floor too, and the replica keeps the lower one for its bounds.
Its vote floor is unchanged. The first follower learns that index from the leader and the second follower, which has not rebooted yet, and the second then learns it from the first. Every replica probes its shard, so that takes one barrier.

The replica need not apply the index, which a full disk might prevent. It must then know that it has counted the right voters, since it cannot see a membership change among the entries that it lacks.
The leader's response therefore carries a hash of its committed voters, and only a read with an equal hash lowers the floor.

| other option | why it was rejected |
|---|---|
| A second bound without the leader's floor, as first proposed | It gives a stale read with two outdated disks. The followers commit an entry, one serves it, and both are rolled back before the leader hears of it. |
| The other follower's bound as the floor | That follower may have been demoted since, in entries that the rebooted one lacks. |
| End the floor once the replica has passed a barrier | A full follower that lacks committed entries never passes one. |

With three attempts in each run, the script then failed in 0 of 8 runs, against 3 of 8 before the fix.

**What remains.** If both followers are unconfirmed at once, and return within the second for which their leader keeps its term, neither can lower the floor. No rule could: the leader sees the same as in the first row of the table.
After any longer reboot of both, the leader has resigned, and the shard is in the state of [H84](H84-full-lagging-node-stops-reads.md), as with 0.6.0.
`r810_full_followers_reboot_at_once.py` shows the remainder. Key reads of other records succeed for about 2 s, because they pass the entries that do not name their keys, and then fail too.
The script cannot be deterministic, because the followers must return within that second.

**Tests.** `TestReadsContinueAfterFullFollowersRebootInTurn` replaces the script, which needed a race. `TestReadsCoverTheCommitsOfRolledBackDisks` adds to the seeded model the rollbacks of any followers, at once or in turn, that no stamp exposes.
It finds a bound without any floor within 200 seeds. Scripts in `TestQuorumReads` find the two planted bugs that those seeds miss: a floor at the leader's bound, and a floor from a read by outdated voters.
