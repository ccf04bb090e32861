# W87: lost nodes ignore a survivor that was recovered from an older disk at a new address

**Found by** a model tester of the fixes of [L78](bug-L78-restarted-copy-retires-originals.md) and [K12](bug-K12-mixed-files-and-only-voters.md). Commit fde6f95f caused it. No release has it.

**How it showed.** n0 was recovered from an older disk at a new address, with the lost nodes in its `--join`. They returned with n0 in theirs, served a deleted record,
and acknowledged a write that n0 never had. They set their data aside if n0 was recovered from its current disk, and on commit e223a693 and on 0.4.0.

**Cause.** `findOriginal` takes a missing stamp as evidence of a copy, even if each `--join` names the other side. L78's journal mentions that cost,
but the operations guide says that a lost node sets its data aside as soon as it reaches a survivor, and the README lists no such issue.

**Test.** `test/knownbugs/scripts/w87_lost_nodes_ignore_older_moved_disk.py`.
