# H8: after `CAPACITY_EXCEEDED`, a purge freed no disk

**Found by** a model tester of storage.

**How it showed.** Batches filled a disk of 300 MiB. After a purge of 103,800 of 346,000 records, 1,000 new ones fit in 100 s.

**Cause.** Admission refuses a batch while some space is left, and the cleaner allowed less garbage only once none was. A refused
batch writes nothing, so neither moved. Even then the cleaner kept 10% of garbage, so a purge of 8% freed nothing.

**Fix.** The cleaner runs while the garbage exceeds the space above the headroom, down to 2% of the live data. That needs no signal from
the leader, and holds for any size of request. The store's checkpoint, which makes recent segments cleanable, follows the same rule.

At 2%, a fresh copy could itself count as garbage, and be copied without end. Two causes of that are removed: a copy of items was
divided into tiny frames by the size of blobs that it does not read, and the frames of relocated blobs counted as garbage.

**Test.** `TestDeletesFreeSpaceOnANearlyFullDisk`. It fails with the limit of 10%, and with either cause restored.
In the original case, 37,000 new records fit 3 s after the purge.

**Cost.** On a nearly full disk the cleaner copies up to 50 bytes for each that it frees, where it copied 10.
