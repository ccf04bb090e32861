# W64: a numeric or boolean partition becomes a string in the payload

**Found by** a model tester of import and the Python client.

**How it showed.** pandas' partitions 2024, 4.5, 4006381333931.0 and False were stored by `--payload-columns` as `"2024"`, `"4.5"`,
`"4.006381333931e+12"` and `"false"`, with exit status 0. The same columns in a file keep their types.

**Cause.** `appendCell` converts a float only for text and int64 fields, and ignores integer and boolean types.

**Fix.** A payload member keeps the integer, float, decimal or boolean type in pandas' metadata. Without a type, as from DuckDB or for a
`category`, it is a string, like a CSV cell.

**Test.** `TestPartitionKeepsItsTypeInThePayload` fails without the fix.

**Cost.** `--text-partitions` is needed to get the former strings. A float partition `inf` is rejected, as it is in a column.
