# L76: DuckDB's null partition overwrites a field with the text `NULL`

**Found by** a model tester of the clients and connectors. It is open, and no fix was tried.

**How it showed.** DuckDB 1.4.3 writes a null partition as `seller=NULL`, and reads it back as null. An import replaced the stored `s77` with `NULL`, and rejected no row.

**Cause.** `parsePartitions` knows only Hive's name for null. Other writers use `NULL` for that text, so the name is ambiguous and should be rejected.

**Test.** `l76_null_partition_becomes_keyword.py` is expected to fail.
