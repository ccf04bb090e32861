# R628: import rejected times that have one reading

**Found by** a model tester.

**How it showed.** `13:00:00 +0100`, `13:00+01:00` and a Parquet column of only `NaT` were rejected.

**Cause.** `parseTimestamp` required seconds and no space, and a column without a zone was refused even without values.

**Fix.** One pattern covers these forms. A column without a zone is accepted if its statistics show only nulls. A value in it would still reject its row.

**Test.** `TestTimestampsAreReturnedInUTC` and `TestParquetTypeIsRefusedWithAdviceForItsField`.
