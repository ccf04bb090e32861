# H385: a compaction of delete markers took the whole reserve

**Found by** a model tester, on release 0.6.0.

**How it showed.** Delete markers filled a disk of 120 MiB. A compaction then took the headroom and the reserve and waited for space, so deletes got `UNAVAILABLE` for good.

**Cause.** No budget counted a compaction's output, and Pebble's tables and levels followed only the memory limit.

**Fix.** Tables have at most a quarter of a segment, and the base level and the memtables shrink with them, so a compaction below the base level takes at most 40% of the headroom.
The input of the next compaction counts as used, like the next checkpoint, and the reserve files hold it. A compaction that still lacks space fails before its next table, which deletes its earlier ones.

**What failed.** Markers of the longest ids were in blob files. Beyond 100 references, a compaction copied them into new ones, while other tables kept the old files.
In one of three runs of R383's script, that growth took the reserve. Markers now stay in their tables, and no compaction copies a blob.

**Rejected.** Pebble's scheduler does not learn a compaction's size. Refusing by an estimate would also stop the compactions that free expired markers.

**Test.** `TestMarkersLeaveTheReserveAndFreeTheirSpaceWithoutAChangedRecord`.

**Cost.** A node with many markers or saved results refuses creates earlier, by level 0 and up to 25 tables of at most 8 MiB. Tables of the lowest levels were larger.
