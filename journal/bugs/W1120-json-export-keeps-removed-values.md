# W1120: the import of a later JSON Lines export kept values that the source had removed

**Found by** a model tester. Release 0.6.0 has it in every format.

**Symptom.** The imported record had the new source version together with a removed `expires_at` and payload.

**Cause.** The fix of W322 clears empty cells and nulls, but this export omitted absent values.

**Fix.** A row with a source version lists its absent fields, embeddings and payload under `$absent`, and the importer treats them as a table's empty cells. The importer of 0.6.0 needs `--ignore-columns '$absent'`, and otherwise rejects those rows (R1166), as the upgrade guide says.
A first fix wrote a `null` for each. A model tester showed that those also cleared values with `--ignore-columns source_version` (L1160), and got edited rows, and rows for a smaller schema, rejected (R1161).
Letting the importer clear what such a row omits was rejected: a page of a query has the same form, and usually omits the embeddings.

**Test.** `TestImportOfALaterExportClearsWhatTheSourceHasRemoved`.
