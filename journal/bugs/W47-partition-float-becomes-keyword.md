# W47: a float in a partition's path becomes a keyword

**Found by** a model tester of the clients and connectors.

**How it showed.** pandas partitioned by a `seller` of `[4006381333931, None]`, and an import stored `4.006381333931e+12`. DuckDB's files gave `77.0`. No row was rejected.

**Cause.** A partition's value was always text, so it passed none of the checks of a float.

**Fix.** If pandas' metadata says that the column is a float, the value takes the conversion of a float column, which gives `4006381333931`.
Without a type, it takes the checks of a CSV cell, which reject `77.0`. `--text-partitions` declares it to be text.

**Test.** `TestFloatPartitionIsExactOrRejected` fails without the fix. Files from pyarrow, fastparquet, Polars, and DuckDB 1.4.3 and 1.5.1 were
also imported into a node. Spark's form, `4.1E12`, was not checked against Spark.

**Cost.** The text `2.0` in a partition without a type needs the flag. pandas' float 1.5 is rejected as a keyword, as it is in a column.
