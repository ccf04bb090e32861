# K14: a move after a split copied a divergence, and replaced an intact replica

**Found by** a model reviewer, as a suspicion.

**How it showed.** One node of three had altered records with valid checksums and an unchanged digest. Three nodes were added. In 4 of 6 runs,
8 to 11 of 60 key reads were still wrong 25 s later, and in the run whose log was read, an intact replica had been replaced as diverged.

**Cause.** After a split each replica computes its digest anew, within about a second. The move began sooner. Its sender compared at once, took the
voters' incomplete digests, or those from before the split, for a conclusive result, and its copy then made a majority with it.

**Fix.** A sender ends its stream only once a majority has equal digests from after the last split, or it has compared with every voter that responds.
It waits 2 s for a voter that is behind. For one that is computing its digest it waits 10 s, and then fails the transfer, which is repeated. A voter whose scan
has failed, or has taken a minute, no longer says that it is computing, so a full or hung disk blocks no repair. The same 6 runs then had no wrong read.

**Tests.** `TestDivergedLeaderIsNotCopiedAfterSplit` and `TestComparisonIsPendingUntilAVoterHasADigestAfterTheSplit`.

**Cost.** The first move after a split waits for a peer's scan. `ReplicaDigests` has a new field, and a voter of 0.4.0 gets only the 2 s.

**What no comparison can tell.** A majority that is wrong in the same way looks like a right one, and a sender whose voters are all down has nothing to compare with.
Both need a failed majority.
