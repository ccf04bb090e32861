# H92: the backup of a cluster whose backfill waited for memory did not fit in an identical one

**Found by** a model tester of the operator's tools.

**How it showed.** A backfill released its memory to creates, and the node filled with 40,960 records. Their restore stopped at about 24,000 with `CAPACITY_EXCEEDED`.

**Cause.** The manifest listed only dropped indexes, so one that was building was restored as ready, with memory that the source never gave it.

**Fix.** The manifest has `building_fields`. A new cluster declares them without an index, and `restore` adds the index after the load.
If that is refused for lack of memory, the restore still finishes, and the index stays dropped. The command names the field. The tester's script then passed, in one run.

**Test.** `TestIndexThatWasBuildingIsAddedAfterTheRestore` fails without the fix.

**Cost.** Such a manifest has version 3, which the commands of earlier releases refuse. The index is not ready when `restore` returns.
By reading, if it is that of the expiry field and does not fit, the restore needs `--no-expiry`, which its error says.
