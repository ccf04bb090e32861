# H5: a backup did not fit in a cluster like its source

**Found by** two model testers, of the operator's tools and of public bug reports.

**How it showed.** The restore of a cluster at 64 to 75% of its capacity stopped for good with `CAPACITY_EXCEEDED`, and the target stayed reserved.

**Cause.** `restore` sends 256 records of one shard, and gave up on a refusal. Admission did not sum their keywords, so it judged them by weight alone, against one shard's share of the free memory.
That memory also excluded optional cells, which gave way only after further rows.

**Fix.** Admission sums the keywords of a restore, and `restore` halves a refused batch, down to one record. Optional cells count as free, and a write that lacks memory drops the cells.
During a restore, a node offers the memory that the source's records may have taken: see [K45](K45-backup-of-a-full-older-cluster.md).

Single nodes of 128 MiB were filled until they refused batches of four, with lists of 27 keywords on 12 shards, 16 full lists on 3, and distinct 250-byte keywords on 32. Each backup restored
into an identical node, which then passed `verify`, took edits, and was ready after a SIGKILL. Each was one run.

**Test.** `TestBackupOfAFullClusterFitsInAnIdenticalOne`.

**Cost.** The last records of a full cluster load in small batches. A backup that does not fit takes up to eight more requests to fail. The `restore` command of 0.4.0 does not halve.

**A remainder**, found by a model tester of this fix: edits had filled a source of 32 shards, whose largest then exceeded its share of the target's capacity, in 1 of 3 runs.
During a restore, a shard may now exceed its share by five standard deviations, while the node has room. Three runs then passed. `TestRestoreLimitAllowsUnevenShardsWithinTheNodeCapacity` covers only the formula.
