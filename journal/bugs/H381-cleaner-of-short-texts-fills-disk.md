# H381: with short texts, the cleaner filled the disk and deadlocked

**Found by** a model tester, on release 0.6.0.

**How it showed.** Listings of 1.6 KB with a title of three words filled three disks. Each cleaner then took the headroom and the reserve, and waited for space. Deletes got `UNAVAILABLE` for good.

**Cause.** A blob moves together with its record's item. The cleaner assumed that a copy takes 1.5 times the live blobs, and here it took 50 times.
It checked the space once for each segment, and not at all while the disk was not yet full. Only its own goroutine could free the items that it had replaced.

**Fix.** The cleaner checks the space before each commit, with the ratio of items to blobs that it has read so far, and resumes later at the same frame.
A copy that writes more than it frees leaves three quarters of the reserve. It also pauses after a segment's size of rewritten items, so a checkpoint and sparser segments can go first.
From then on the segment's garbage is weighed against the whole copy, so the 8 bytes of framing of each title no longer justify one. Every choice of a segment, the first branch of `selectSegment` too, skips those that do not fit.

**Rejected.** A check after each commit would let each blob segment take 128 KiB of the reserve to learn its ratio. A mean item size for the store cannot tell a segment of titles from one of embeddings.

**Test.** `TestMaintenanceLeavesTheReserveForEveryKindOfRecord`.

**Cost.** Two `statfs` calls for each 128 KiB that the cleaner copies. The ratios are not stored, so after a restart the cleaner may rewrite one segment's size of items for each such segment again.
