# W428: an export with a `$text` prefix omitted matches

A model tester found it. It wrote 256 of 2,000 records, and exited with 0.

**Cause.** The export never read `incomplete_terms`.

**Fix.** It fails on such a page, and prints the corrections as `query` does. Python's `iterate_records` had the same fault, and now raises.

**Test.** `TestExportFailsIfALimitCutsTheMatchesOfItsText` and `test_iteration_fails_if_a_limit_cuts_the_matches`.
