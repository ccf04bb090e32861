# W428: an export with a `$text` prefix omitted matches

A model tester found it. It wrote 256 of 2,000 records, and exited with 0.

**Cause.** The export never read `incomplete_terms`.

**Fix.** It fails on such a page, and prints the corrections as `query` does.

**Test.** `TestExportFailsIfALimitCutsTheMatchesOfItsText`.
