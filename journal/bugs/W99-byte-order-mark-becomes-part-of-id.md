# W99: the byte order mark of an appended CSV part became part of an id

**Found by** a model tester of clients.

**How it showed.** Two CSV parts with byte order marks were concatenated, and only the first had a header. Import created a record whose id is U+FEFF and `m2`, did not write `m2`,
and exited with 0. With that id in quotes, the result was right.

**Cause.** `csvLineReader.Read` removes a later mark only before a quote, and `isHeader` only from a header.

**Fix.** The reader drops a mark at the start of any row, and an export escapes text that starts with U+FEFF.

**Test.** `TestByteOrderMarkOfAppendedRowsIsNoPartOfACell`.

**Cost.** In a CSV export of an earlier release, an id that starts with U+FEFF loses it. Speed was not measured.
