# L22: the metadata had fewer voters than `--replicas`

**Found by** a model tester of membership.

**Symptom.** With `--replicas 2` on two nodes, one lost disk lost the metadata, and `recover` refused. With `--replicas 7`, three
replaced disks left the metadata without a majority.

**Cause.** `PlaceMetadata` chose 1, 3 or 5 voters from the node count alone.

**Fix.** It chooses at least `--replicas`. An existing cluster adds the voters once an upgraded node leads the metadata.

**Test.** `TestMetadataHasAtLeastAsManyVotersAsAShard`.

**Cost.** On two nodes with `--replicas 2`, a change of the metadata needs both nodes, as a write does.
