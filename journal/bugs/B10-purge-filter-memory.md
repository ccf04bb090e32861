# B10: a purge held its decoded filter once for each shard

**Found by** a model tester of stress.

**How it showed.** One purge with 96,000 values on 32 shards took 128 MiB nodes to 155 MiB, and to 151 MiB after a restart.

**Cause.** All shards were stepped at once. Each step, and each replica's apply, held the filter at 40 bytes a value, in no budget.

**Fix.** The steps in progress of all purges carry at most 1 MiB of filters, and shards take turns. Steps and commands hold the encoded filter.
Apply decodes it within 5 MB for the whole node. Scans, also those of clients, reserve a large filter from a budget of their own, so that apply never waits for a scan.
The case now peaks at 95 MiB, and at 89 MiB after the restart.

**Tests.** `TestPurgeWithALargeFilterStepsFewShardsAtOnce` and `TestOnlyLargeFiltersWaitForFilterMemory`.

**Cost.** A purge with the largest filter works on two shards at a time. One of up to 1 KiB still works on 1,024.
A scan whose filter exceeds 19 KiB may wait up to 500 ms for memory, and then gets `OVERLOADED`.
The purge above took 7 s instead of 56 s (one run each, on four cores of a busy machine).
