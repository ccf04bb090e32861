# W9: import stored wrong numbers from a DuckDB Parquet V2 file

**Found by** a model tester of the clients.

**Symptom.** 299 of 300 values of an `INTEGER` column were wrong, with exit status 0.

**Cause.** DuckDB stores differences in up to 33 bits. The 32-bit decoder of parquet-go 0.34.2 misreads them without an error, and 0.34.3 has the same decoder. The library refuses a replacement for a standard encoding.

**Fix.** `listRowGroups` reads each purely delta-encoded INT32 chunk through a second footer that declares it INT64, and keeps the low 32 bits. That is also exact for writers whose differences wrap.

**Test.** `TestParquetInt32WithWideDeltas`. `TestParquetInt32WithWrappedDeltas` covers conforming files with nulls and lists.

**Cost.** Such a file's footer is in memory twice.
