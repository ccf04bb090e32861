# W121: a partition of `timedelta` objects is stored without its unit

**Found by** a model tester of the fixes of clients and import.

**How it showed.** pandas partitioned a table by a column of durations whose dtype was `object` or `category`. Import stored one day as 86400000000, and exited with 0.
With the dtype `timedelta64`, it refuses the partition. Commit a4f33246 stores all three.

**Cause.** W100's fix takes a partition's type from pandas' metadata, which names no duration for these dtypes. The path has only the number.

**Why 0.5.0 left it open.** The input does not identify a duration. A `category` of one day and a `category` of the integer 86400000000 give the same directory name and byte-identical files.
So do an `object` column of one day and one of the text `86400000000` with Arrow's type `large_string`. Refusing the durations would therefore also refuse these valid partitions.
The second pair is rare, so a refusal of numbers whose `pandas_type` and `numpy_type` are both `object` could narrow the bug. That was not tried.

**Fix.** An integer partition of these dtypes is refused unless `--number-partitions` or `--text-partitions` names it. A fraction or a leading zero is no duration, and needs no flag.

**Test.** `TestIntegerPartitionOfAnUnknownPandasTypeNeedsAFlag`.
