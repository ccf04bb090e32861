# R901: the repeat of an applied write failed after five changes of embeddings

**Found by** a model tester.

**How it showed.** A write with an idempotency key named an embedding. After its drop and four further adds or drops, the repeat got `INVALID_ARGUMENT` instead of its saved result.

**Cause.** The fix of [R422](R422-retry-fails-after-embedding-drop.md) kept the last four sets of embeddings, whatever their age.

**Fix.** The metadata keeps up to 136 sets of the last hour, and an add is `OVERLOADED` while 128 are younger than the retention of saved results. At most eight drops can follow an add,
so no needed set is forgotten, and no drop, which may be needed to free memory, is refused.
A first limit of 32 refused the 50 changes of `TestWhatACommandReportsAsDoneIsWhole`.

**Cost.** For an hour after a change, an operation that fails for its embeddings or its key costs one lookup for each former set, now up to 136.

**Tests.** `TestNoSetOfEmbeddingsIsForgottenWhileASavedResultNeedsIt` and `TestRepeatKeepsItsResultThroughChangesOfEmbeddings`.
