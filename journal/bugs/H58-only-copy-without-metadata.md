# H58: with `--replicas 1`, a directory without metadata was set aside

**Found by** a model developer, from the suspicion K12.

**Symptom.** `current/cluster` was missing. The node moved the only copy to `retired-*` and started empty, instead of exiting.

**Cause.** Only the metadata held the replica count.

**Fix.** A node of such a cluster writes the file `sole-replica`, which decides if no metadata is readable.

[K12](K12-mixed-files-and-only-voters.md) has the rest of that suspicion.

**Test.** `TestOnlyCopyIsNeverSetAside` failed without the file. `TestNodeRefusesEveryMixOfItsParts` expected the data to be set aside, and now expects the exit.

**Cost.** One small file, from the first start of this release.
