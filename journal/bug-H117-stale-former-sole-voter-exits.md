# H117: an outdated node that was once the only voter exits beside two healthy voters

**Found by** a model tester of the fixes of [L78](bug-L78-restarted-copy-retires-originals.md) and [K12](bug-K12-mixed-files-and-only-voters.md). Commit fa6b46b1 caused it. No release has it.

**How it showed.** After a recovery and its repair, n0 returned to its directory from between the two, and ran 20 purges while n1 and n2 were down.
Once they served again, n0 exited at each of 5 starts with "the cluster has no other replica". For that error, the operations guide describes a recovery that would give up n1 and n2.
It set its data aside without the purges, and on commit 140fe322 and on 0.4.0.

**Cause.** `FetchNewestState` selects the highest version. n0 was the only voter of its outdated metadata, and had committed more versions alone than the repaired cluster.

**Test.** `test/knownbugs/scripts/h117_stale_former_sole_voter_exits.py`.

**Why it is open.** No fix was tried. Undoing that of K12 would again set a shard's only copy aside.
