# L20: a copy from just after `recover` confirmed itself

**Found by** a model tester of membership.

**Symptom.** The sole survivor was copied after `recover`. The cluster was repaired and took writes. Restored from the copy and
started first, the node returned deleted records, and acknowledged writes that it later discarded.

**Cause.** A copy awaited the voters in its own log, and those were only itself.

**Fix.** If the known voters are no majority of `--replicas`, a repair may have added any node, so the replica awaits all nodes of
the cluster. `recover` treats such a copy as a group without a majority, and its forced membership ends the wait.

**Test.** `TestCopyOfTheSoleSurvivorNeedsItsPeersOrARecovery`, on real processes.

**Cost.** Moving the survivor's directory before the repair needs a second `recover`, or the removal of `unconfirmed`.
