# W99: the byte order mark of an appended CSV part became part of an id

**Found by** a model tester of clients.

**How it showed.** Two CSV parts with byte order marks were concatenated, and only the first had a header. Import created a record whose id is U+FEFF and `m2`, did not write `m2`,
and exited with 0. With that id in quotes, the result was right.

**Cause.** `csvLineReader.Read` removes a later mark only before a quote, and `isHeader` only from a header.

**Fix.** The reader drops a mark at the start of any row, and an export escapes text that starts with U+FEFF.

**Test.** `TestByteOrderMarkOfAppendedRowsIsNoPartOfACell`.

**Cost.** In a CSV export of 0.4.0 or earlier, an id that starts with U+FEFF lost it, so its row was written to another id. Speed was not measured.

**Second fix.** A file that starts as an export does, with a mark and a header that ends in `embedding,payload`, has a header in each part. A mark before any other row is ambiguous there, so that row is rejected.
`TestUnescapedByteOrderMarkInAnExportIsRejected` covers it.
