# W28: import stored the null marker of a database as a keyword

**Found by** a model tester of the fixes to search and import.

**How it showed.** A TSV file had `\N` for NULL, as PostgreSQL, MySQL and Hive write it. That text replaced the stored seller, and the import exited with 0.

**Cause.** Every cell that was not empty counted as text.

**Fix.** The row is rejected, and a CSV export escapes that text.

**Test.** `TestNullMarkerIsNoKeyword` fails without the fix.

**Cost.** That keyword needs a leading apostrophe in CSV, which the exports of earlier releases lack.
