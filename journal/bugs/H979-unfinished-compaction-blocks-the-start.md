# H979: a node did not start on a disk that an unfinished compaction had filled

**Found by** a model developer, who checked the known issue that delete markers do not expire after they have exhausted the reserve in 0.6.0.

**How it showed.** Markers filled a disk of 120 MiB with 0.6.0, whose compaction then [took the reserve](H385-marker-compaction-fills-disk.md). The node was killed and upgraded.
In four of five runs that ended in that state, writes worked within about a second. In the other, the node had not started after 100 s.

**Cause.** Pebble deletes the output of an interrupted compaction at the end of `Open`, after it has written a manifest and its options. Those writes waited for that space.
The other runs succeeded with the 8 KiB that the start had freed.

**Fix.** With less than 4 MiB available, the store first opens Pebble read-only, and deletes the tables and blob files whose numbers exceed all that the manifest lists.

**Rejected.** Deleting every unlisted file would need Pebble's rules for the backing files of virtual tables. A compaction that has filled the disk wrote the newest files.

**Test.** `TestOpenNeedsNoSpaceBesideTheOutputOfAnInterruptedCompaction`. With the fix, writes worked at once in all four runs that ended in that state, which alone does not prove it.

**Left.** The first compactions of tables from 0.6.0 may exceed their reservation. They took the reserve for 15 to 110 ms each, and then failed.
The same runs showed [a second cause of R383](R383-expired-markers-keep-disk-full.md#a-memtable-that-is-never-flushed).

**Cost.** A second read of Pebble's manifest at a start on a full disk.
