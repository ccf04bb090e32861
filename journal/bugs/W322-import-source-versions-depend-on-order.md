# W322: an import with source versions depended on the order of its rows

**Found by** a model tester.

**How it showed.** Version 2 had a NULL where version 1 had a value. In ascending order the record kept that value under version 2.

**Cause.** A missing value was omitted, which made a whole row a partial patch.

**Fix.** In a row with a source version, a missing value clears its field, embedding, payload or payload member, in CSV, PostgreSQL's format, Parquet and partitions. Rejecting such rows would have refused ordinary exports.
A key that JSON Lines omits is still kept, because nothing says that the source owns it.
`"source_version": null` wrote unconditionally, and is now rejected. An empty cell still does, because an export has one for each record without a source version.

**Test.** `TestMissingValueClearsOnlyInARowWithASourceVersion`, `TestNullSourceVersionIsRejected` and `TestImportEqualsOneImportForEachRow`.

**Cost.** A file with source versions must leave out the columns that others write.
