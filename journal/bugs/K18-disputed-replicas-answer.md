# K18: replicas that differ without a majority kept answering

**Found by** a model tester, in the documents.

**How it showed.** With two of three replicas altered differently, each knew of the dispute, and still answered key reads and accepted writes.

**Cause.** Only the verdict *diverged* stopped a replica, which favored availability.

**Fix.** A disputed replica refuses reads and writes too. It still votes and replicates, so the dispute ends as soon as a majority agrees.

**Test.** `TestDivergedReplicasWithoutMajorityAreKept`. It used to write during the dispute, and now requires the refusal, and writes after `recover`.

**Cost.** Such a shard is `UNAVAILABLE`, also to `backup` and `verify`, until another voter returns or the operator chooses a replica. An intact replica that sees the
difference before a peer's agreement refuses requests until a later comparison.

**Not changed.** Without a majority nothing shows which replica is right, so an automatic repair could destroy the only intact one. The digest still omits saved results and
retained changes. Replicas discard retained changes at their own times, so those have no common value at a log index. No fault is known that alters either and keeps its
checksums valid, and none was tried.
