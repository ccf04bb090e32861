# L76: DuckDB's null partition overwrites a field with the text `NULL`

**Found by** a model tester of the clients and connectors.

**How it showed.** DuckDB 1.4.3 writes a null partition as `seller=NULL`, and reads it back as null. An import replaced the stored `s77` with `NULL`, and rejected no row.

**Cause.** `parsePartitions` knew only Hive's name for null.

**Fix.** A partition is decoded with the footer of its file, which names the writer. `NULL` is missing if that is DuckDB before 1.5, which
writes the text `NULL` to the same path, and reads both as null. From other writers, `NULL`, `nan` and the like are rejected, unless pandas'
metadata or `--text-partitions` gives the type.

**Test.** `TestNullPartitionIsNoKeyword` fails without the fix.

**Cost.** The text `NULL` or `nan` in a partition without a type needs the flag.
