# H427: a backup from during a text rebuild restored without a text index

A model tester found it. The source answered text queries, and the restored cluster refused them while a backfill waited for memory.

**Cause.** The status showed every text field as `building`, and the restore created those without an index.

**Fix.** The backup lists as building only the fields for which no index answers. See [the design](../whole-schema-for-tools.md).

**Test.** `TestOnlyTheFieldsOfTheAnsweringTextIndexAreRebuilding` and `TestTextIndexThatAnswersDuringARebuildIsBackedUpAsReady`.
