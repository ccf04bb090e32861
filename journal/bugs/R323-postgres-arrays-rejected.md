# R323: `import --dialect postgres` rejected ordinary arrays

**Found by** a model tester.

**How it showed.** `{9.5,10.0}` and `{None}` were rejected, and so was an offset with seconds.

**Cause.** The checks for pandas and Python applied although the writer was known.

**Fix.** `parsePostgresArray` reads PostgreSQL's grammar alone, and `parseTimestamp` accepts that offset.

**Test.** `TestPostgresArraysAreReadAsWritten` and `TestTimestampsAreReturnedInUTC`.
