# W1120: the import of a later JSON Lines export kept values that the source had removed

**Found by** a model tester. Release 0.6.0 has it in every format.

**Symptom.** The imported record had the new source version together with a removed `expires_at` and payload.

**Cause.** The fix of W322 clears empty cells and nulls, but this export omitted absent values.

**Fix.** A row with a source version ends with a `null` for each absent field, embedding and payload. They follow the `fields` object, so programs that read it see no change.
Letting the importer clear what such a row omits was rejected: a page of a query has the same form, and usually omits the embeddings.

**Test.** `TestImportOfALaterExportClearsWhatTheSourceHasRemoved`.
