# R484: a conditional put got `NOT_FOUND`

**Found by** a model tester.

**How it showed.** A put with `if_version`, `clear_embedding` and an unread part got `NOT_FOUND` for a deleted record, instead of `VERSION_CONFLICT`.

**Cause.** The node converts such a put to a patch without `upsert`.

**Fix.** The coordinator reports that patch's `NOT_FOUND` as a conflict, also for the later operations on the id.
Setting `upsert` was rejected: it changes the encoding, so a retry at a node of the other release could be refused as a reused key.

**Test.** `TestConditionalPutOfAnAbsentRecordIsAConflictInEveryForm`.
