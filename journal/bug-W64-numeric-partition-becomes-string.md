# W64: a numeric or boolean partition becomes a string in the payload

**Found by** a model tester of import and the Python client.

**How it showed.** pandas' partitions 2024, 4.5, 4006381333931.0 and False were stored by `--payload-columns` as `"2024"`, `"4.5"`,
`"4.006381333931e+12"` and `"false"`, with exit status 0. The same columns in a file keep their types.
`w64_numeric_partition_becomes_string.py` shows it.

**Cause.** `appendCell` converts a float only for text and int64 fields, and ignores integer and boolean types.
