# K44: a batch of existing keywords was refused as if they were new

**Found by** a model reviewer of [results pages](../review-results-pages.md).

**How it showed.** An empty 128 MiB node refused 400 records with 16 full lists of the same 64 keywords, which take a fifth of its index.

**Cause.** A leader cannot know which keywords the other replicas have, so it charges all as new, and it judged the whole write at once.

**Fix.** The leader divides such a write, as it does for the operation limit of old entry versions. Each part takes at most half of the offered memory if all its keywords are new,
and the next reports show what it really took. Since [R40](R40-divided-write-times-out.md), the number of parts is unlimited, unless the shard has no room for a part of 4 KiB and so is full.

**What failed.** Dividing only the writes that did not fit at all: the parts on other shards took the memory between the division and the decision.

The entry's second half, that `index drop` returns keyword memory to records only after a restart, no longer reproduces, because a compaction returns it. `TestDroppedIndexOfAFullNodeCanBeAddedAgain` checks that.

**Tests.** `TestBatchOfExistingKeywordsIsNotRefusedAsNew`, `TestWriteIsDividedIfItsPartsFit`.

**Cost.** A divided write takes a log entry for each part, and may wait for a report between them. The leader sums the keyword costs of every write. Neither was measured.
