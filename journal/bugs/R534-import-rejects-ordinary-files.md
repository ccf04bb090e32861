# R534: import rejected three values that have one reading

**Found by** a model tester.

**How it showed.** `1.0` for a `bool`, a time that ends with ` UTC`, and NaN in a Parquet FLOAT were rejected.

**Cause.** The parsers lacked these forms.

**Fix.** They are accepted. NaN is a missing value in FLOAT16 too.

**Test.** `TestBoolAcceptsTheFloatsOfPandas`, `TestTimestampsAreReturnedInUTC` and `TestParquetFloatKeepsItsExactValue`.
