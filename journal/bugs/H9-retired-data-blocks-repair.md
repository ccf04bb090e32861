# H9: a damaged node whose disk was half full was never repaired

**Found by** a model tester of storage.

**Symptom.** The node set its data aside on the same disk, received one shard, and refused the other snapshots without end.

**Cause.** Retired data was deleted only after its replicas were replaced, and the replacements needed its space.

**Fix.** While the disk is full or a snapshot was just refused, the node asks every node for its report. It deletes the retired store, checkpoint
and Raft log once, in every shard, a majority of `--replicas` are voters that have applied a membership which has the node's new ID, or no
departed node. That entry was appended after the old identity had stopped, so it follows every entry committed by then. Diverged, disputed and
fenced replicas and unconfirmed copies do not count. As before, the data of another cluster, or of a node that a recovery declared lost, is kept.

**Tests.** `TestRetiredDataMakesRoomForItsRepair` in `test/faults`, and `TestRetiredDataNeedsAMajorityThatIsNewerThanItsRetirement`.

**Cost.** Until that repair ends, the damaged copy is no longer there for a manual rescue, should all other replicas then be lost too.
