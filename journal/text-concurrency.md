# Reads and checkpoints of a changing text index

A search of 20,000,000 listings visits over 300 [segments](text-index.md), and must release the lock between them. Meanwhile an edit
moves a record to the newest segment, a merge replaces segments, and a compaction renumbers rows. The prototype had one thread and no files.

## Reads

| option | result |
|---|---|
| A snapshot that pins its segments | During a purge, every slow read would hold memory that the cap does not have. Its rows would also miss the moves. Not built. |
| **Visit the present segments, and then those that appeared meanwhile** | A read holds nothing between slices. It misses no record, and may see one twice. Each further round doubles the slice, so that it ends. |

A top-k removes repeats by key, and facets by the row bitmap of other distinct reads. For a count, that bitmap would turn a
population count into a write for each match. A count instead keeps one bitmap of matching documents for each segment. Lists never
change, so no write outdates those. Its last slice recounts only the segments that had a delete, and so the count is exact at that moment.

A boost's bound needs the range of its column in each segment. Declared columns would have needed code in merges, checkpoints and
loads. Instead the first search computes a range, and edits widen it. A new segment starts without any.

## Checkpoints

A segment is written once, with its terms and its documents' keys, and a small catalog holds the live bitmaps. The plan had been to
save a fingerprint with each row, and the dictionary as a log. With the bitmaps and the terms in its own files, the text index depends on
no other file and on no row number. A checkpoint walks the segments like a read, and pins only the one that it is writing.

Files keep their term IDs, so that a load copies lists without sorting them again. Our first version only stopped the reuse of IDs
during a checkpoint. The model test found in its second seed that this is not enough: a term that is removed and added again is then
saved under two IDs. The dictionary now suspends removals.

Inserting the terms one by one made a load of 2,000,000 listings take 3.0 s. Sorting them first made it 1.0 s. The first such version held all
terms outside the budget, which could have exceeded the cap at every start of a node with unusual text. A run is now 1/64 of the budget.

## How we know

The model tests run writer steps between the slices of each read and checkpoint, and leave batches half published and merges half done.
We then removed ten of the mechanisms above, one at a time. The tests caught eight. The other two, the ranges of a half-published
batch and the live bitmap of an older file, now have tests of their own.

## A reader that its own consumer calls

`TestSeededTextSchedules` once ended a node with a panic in the evaluator. A vector search took its rows from a `$text` filter, met a set of equal embeddings, and tested that set's other rows with the whole filter.
That called the same text reader in the middle of its visit, and overwrote the plan of the remaining segments. It could also have omitted matches, which no history had shown.
The visit now owns its plan and its bitmap. The model's reads include such a consumer, and `TestReadersCheckpointsAndBatchesRunConcurrently` failed with it before the fix.
