# L54: import missed the header of an appended CSV file, and swapped columns

**Found by** a model tester of clients and connectors.

**How it showed.** With `_id` as the id column, or without a line break after the first file, 50 of 50 later rows had seller and category swapped. A later `sep=;` became a record.

**Cause.** The fix of L16 knew only the spelling `id`, and only a header on a line of its own.

**Fix.** A later header has the spellings of the first. A rejected line that ends with a header in another order stops the import. A `sep=` line is skipped anywhere.

**Test.** `TestLaterHeaderIsNeverMissed` fails without the fix.

**Cost.** A CSV export also escapes the values `_id` and `sep=`.
