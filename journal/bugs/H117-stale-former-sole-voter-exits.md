# H117: an outdated node that was once the only voter exits beside two healthy voters

**Found by** a model tester of the fixes of [L78](L78-restarted-copy-retires-originals.md) and [K12](K12-mixed-files-and-only-voters.md). Commit fa6b46b1 caused it. No release has it.

**How it showed.** After a recovery and its repair, n0 returned to its directory from between the two, and ran 20 purges while n1 and n2 were down.
Once they served again, n0 exited at each of 5 starts with "the cluster has no other replica". For that error, the operations guide describes a recovery that would give up n1 and n2.
It set its data aside without the purges, and on commit 140fe322 and on 0.4.0.

**Cause.** There were two.

1. The metadata leader records the configuration of the replica with the highest applied index. It polled n0 before n0's first handshake, and n0 had applied more entries alone than the others.
   So the healthy cluster's own metadata named n0 as the only voter, and ignored the other replicas until they would reach that index. The script showed this one.
2. `FetchNewestState` selected the highest version, and n0 could commit more versions alone than the repaired cluster. A fix of only this one left the script failing.

**Fix.** Reports are ordered by `NextReplicaID` first. Within one history that is the same order, and a repair raises it.
A peer's lower version supersedes that of a sole metadata voter if it has the same recoveries, and an update that the outdated disk lacks. A peer that merely lags does not count.

**Test.** Both cases of `TestFormerSoleVoterIsSetAsideAfterItCommittedAloneOnAnOutdatedDisk` failed in 3 of 3 runs without the first part, and one did without the second. The script passed 5 of 5 runs.

**Cost.** No further call. What n0 acknowledged alone on the outdated disk is set aside, as in 0.4.0.
By reasoning, n0 can still exit if it has added as many members alone as the repair did, or if the leader's poll reaches no other replica of a shard. It then keeps its data.
