# W73: a Hive partition stays escaped for a file of fastparquet

**Found by** a model tester of import and the Python client.

**How it showed.** pyarrow created `seller=a%20b`, and fastparquet rewrote the file in it. An import stored `a%20b` with exit status 0.
pandas with pyarrow reads `a b`, and 0.4.0 stored that.

**Cause.** `parsePartitions` decides by `created_by` alone. fastparquet named the directory only if `partition_columns` in its metadata has
the column.

**Fix.** A value is literal only if fastparquet wrote the file and `partition_columns` has the column.

**Test.** `TestPartitionIsUnescapedUnlessFastparquetNamedIt` fails without the fix. Files that fastparquet had rewritten were also imported
into a node.

**Cost.** Not measured.
