# W122: the second of two byte order marks becomes part of an id

**Found by** a model tester of the fixes of clients and import.

**How it showed.** Three CSV parts with byte order marks were concatenated. The second had no row, and the third no header. Import created a record whose id is U+FEFF and `m2`,
and exited with 0. Commit a4f33246 keeps both marks. If the third part has a header, the import now stops at an unknown column.

**Cause.** W99's fix calls `trimMark`, which removes one mark.

**Fix.** Every mark at the start of a line is removed, also before the first header, a `sep=` line and a row of JSON Lines.

**Test.** `TestByteOrderMarksOfEmptyPartsAreIgnored`, which fails without the fix.

**Cost.** Not measured.
