# W100: import stores a pandas period or duration as a number without its unit

**Found by** a model tester of clients.

**How it showed.** A Parquet file from pandas had the period `2030-01-01` in `expires_at`. Import stored 21915, a time in 1970, and exited with 0. The same day as a timestamp is refused.
A `timedelta64` column is stored as a count of its unit if pyarrow wrote the file, and refused if fastparquet did.

**Cause.** pyarrow writes both as a plain INT64, and names the type only in the metadata. Import reads pandas' metadata only for partitions.

**Fix.** Import reads the Arrow schema in the footer, and refuses a duration or period like a timestamp, unless the column is ignored. pandas' metadata would not do: Polars and
pyarrow write none, it calls a column of `timedelta` objects `object`, and it is stale after a cast in pyarrow. A partition, which has only that metadata, is refused if it is a duration as a number.

**Test.** `test_import_accepts_duration_only_if_cast_or_ignored`, and two cases of `test_import_refuses_lossy_parquet_value`. They fail without the fix.

**Cost.** Such columns need a cast.
