# H129: a new metadata leader moves replicas back to a hung disk

**Found by** a model tester of the fixes of H115 and H116.

**How it showed.** The file system of one of four nodes was frozen for longer than `--replace-after`, and its replicas were re-created elsewhere.
After a restart of the metadata leader, two shards had the hung node in their target again. That happened in 2 of 2 runs, and not with that node killed.
With five nodes, the repair itself can change the leader, because the metadata group shrinks. The hung node then also returned to that group's target.

**Cause.** A new leader needs 10 s to recognize a [hung disk](H115-decommission-awaits-hung-disk.md), but starts to balance after 3 s.

**Fix.** Balancing waits while a live node has an outdated state and does not advance, as the metadata target does since [H120](H120-metadata-shrinks-to-hung-disk.md).

**Test.** `TestNewLeaderMovesNoReplicaBackToAHungDisk` failed without the fix.

**Cost.** Not measured. A balancing move starts only once the slowest live node has stored a newer state.
