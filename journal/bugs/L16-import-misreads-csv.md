# L16: import swapped columns and merged rows

**Found by** a model tester who followed up leads.

**Symptom.** With exit status 0, the second of two concatenated CSV files had its columns swapped, and two stray quotes in a TSV file made 51 rows one.

**Cause.** Only an identical header was recognized. A quoted cell may legally span lines.

**Fix.** A later header with the same columns replaces the first, and one with other columns stops the import. So does a quoted cell whose lines all have a row's number of delimiters, unless those are commas or semicolons of prose. An export escapes the value `id`, so that no record looks like a header.

**Test.** `TestConcatenatedTablesKeepTheirColumns` and `TestStrayQuotesMergeNoRows`.

**Cost.** A cell that really holds rows of its own table needs JSON Lines or Parquet. The id `id` must be written as `'id`.
