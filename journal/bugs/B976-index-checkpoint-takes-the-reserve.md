# B976: an index checkpoint took the disk space of deletes

**Found by** a model developer's review of the background jobs, as a known issue without a test.

**How it showed.** A node with 120,000 records of 256 dimensions had to rebuild its index on a tmpfs of 500 MiB that another program had filled. The checkpoints during the rebuild
left 3 of the reserve's 27 MiB. All deletes got `UNAVAILABLE` for the 25 s of the run. The known issue had claimed only seconds, but a checkpoint that fits is kept.

**Cause.** A checkpoint wrote until the last reserve file was gone.

**Fix.** Each write of a checkpoint must fit the surplus, which leaves three quarters of the reserve, as for the cleaner. Deletes free nothing while the change log is kept for
the last checkpoint, so the first such failure releases that log. It had taken three failures. In the same run, all 9,378 deletes succeeded (one run each).

**Rejected.** The store keeps the size of its next checkpoint free. The index's can be as large as its memory, which would cost a small disk much of its capacity,
and a node can do without it.

**Tests.** `TestSurplusFSLeavesTheSpaceOfRaftEntries` and `TestCheckpointWithoutSpaceReleasesTheChangeLogAtOnce`.

**Cost.** One `statfs` for each write of a checkpoint. A node without a surplus compares its index with all records after a restart, and cannot ship it to another node.
