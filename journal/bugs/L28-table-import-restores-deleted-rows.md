# L28: importing a part of a table brought back deleted rows

**Found by** a model tester of the recorded suspicions.

**Symptom.** A subdirectory of a Delta, Hudi or Iceberg table gave 10 records, where the table had 5.

**Cause.** Markers were sought only below the given directory, and none of Iceberg's.

**Fix.** The importer also checks every directory above the path, after resolving links, and does so for a single Parquet file too.

**Test.** `TestPartsOfATableAreRefused`.

**Cost.** Files in a table must be copied out of it, even if it has no deleted row.
