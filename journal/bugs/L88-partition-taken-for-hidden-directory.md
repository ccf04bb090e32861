# L88: import skipped the rows of a partition such as `C#/.NET`

**Found by** a model developer, while fixing [W63](W63-fastparquet-partition-is-unescaped.md).

**How it showed.** fastparquet wrote `seller=C#/.NET/part.0.parquet`. Import omitted its rows, with exit status 0.

**Cause.** The unescaped slash makes `.NET` a hidden directory.

**Fix.** Import reads the footers in a hidden directory below a partition. It stops before the first write if one shows that fastparquet
created that partition.

**Test.** `TestPartitionOfFastparquetHasNoEscapes` fails without the fix.

**Cost.** One footer is read for each such hidden file, which was not measured. A hidden copy of fastparquet's files inside their partition must be moved away.
