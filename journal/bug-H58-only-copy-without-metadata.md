# H58: with `--replicas 1`, a directory without metadata was set aside

**Found by** a model developer, from the suspicion K12.

**Symptom.** `current/cluster` was missing. The node moved the only copy to `retired-*` and started empty, instead of exiting.

**Cause.** Only the metadata held the replica count.

**Fix.** A node of such a cluster writes the file `sole-replica`, which decides if no metadata is readable.

**The rest of K12** stays. Files of 0.3.0 hold no stamp to compare. A stamp that is older than the 1,024 stored epochs is accepted, because a node that
was down for that many starts of a peer holds such a stamp legitimately.

**Test.** `TestOnlyCopyIsNeverSetAside` failed without the file. `TestNodeRefusesEveryMixOfItsParts` expected the data to be set aside, and now expects the exit.

**Cost.** One small file, from the first start of this release.
