# R1007: `import` rejected some CSV exports of 0.4.0

It was a known issue of 0.6.0 without a test. **Reproduced by** a model developer.

**How it showed.** An export of 0.4.0 had the id `id`. The import took that row for a header, and imported nothing.

**Cause.** That release does not escape the cells that `import` now rejects as signs of a damaged file, as in [W99](W99-byte-order-mark-becomes-part-of-id.md).
Its exports seemed to have no mark that tells them from such a file.

**Fix.** They have one: their rows ascend by key, which is a hash of the id. The reader adds the missing escapes to a row if the file starts as an export does,
all rows up to the next one ascend, and the row has an export's cell count, line break and embedding cell. In any other row those cells are rejected as before.

**Tests.** `TestExportOfAnOldReleaseIsReadWhole` fails without the fix. `TestUnescapedCellIsRejectedInARowThatNoExportHas` covers the rejections that stay.
`TestUnescapedByteOrderMarkInAnExportIsRejected` had two rows that an export can have, and now has them out of order.
Exports of 3,000 records by the binaries of 0.3.0 and 0.4.0, with such ids and keywords, were imported and compared, as CSV and as TSV.

**Cost.** The import of an export hashes each id once more. A file that differs from an export only in such a cell is read as that export, because the bytes are the same.
That includes `\N` which is typed into a keyword's cell, and one in n + 1 single rows that are appended to an export of n rows.
