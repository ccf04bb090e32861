# W121: a partition of `timedelta` objects is stored without its unit

**Found by** a model tester of the fixes of clients and import.

**How it showed.** pandas partitioned a table by a column of durations whose dtype was `object` or `category`. Import stored one day as 86400000000, and exited with 0.
With the dtype `timedelta64`, it refuses the partition. Commit a4f33246 stores all three.

**Cause.** W100's fix takes a partition's type from pandas' metadata, which names no duration for these dtypes. The path has only the number.
