# W525: an export put two embeddings into one column

A model tester found it. An embedding was dropped, added and filled during an export, which exited with 0.

**Cause.** The export read the schema once, and embeddings by name.

**Fix.** It fails after a drop, also on a resume. See [the design](../whole-schema-for-tools.md).

**Test.** `TestWhatACommandReportsAsDoneIsWhole` and `TestExportIsNotResumedAfterAnEmbeddingWasAddedAgain`.
