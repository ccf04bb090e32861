# W47: a float in a partition's path becomes a keyword

**Found by** a model tester of the clients and connectors. It is open, and no fix was tried.

**How it showed.** pandas partitioned by a `seller` of `[4006381333931, None]`, and an import stored `4.006381333931e+12`. DuckDB's files gave `77.0`. No row was rejected.

**Cause.** `NewParquetReader` does not apply `isRoundedNumber` and `isWidenedInteger` to a partition's text, as the CSV reader does to a cell.

**Test.** `w47_partition_float_becomes_keyword.py` is expected to fail.
