# R384: after a disk grew, the change feed kept the limit of the old size

**Found by** a model tester, on release 0.6.0.

**How it showed.** A cursor expired after a minute on a disk that had grown from 200 MiB to 2,000 MiB.

**Cause.** The limit was computed at the start, like the size of the store's segments.

**Fix.** Both are read again each second. Small segments would otherwise have used up the segment slots of a much larger disk.
The Raft log's retained size and the size of Pebble's tables still change only at a restart. They bound no promise.

**Test.** `TestSegmentsGrowWithTheDisk`, and the case "disk size" of the builder's retention test.

**Cost.** Two `statfs` calls a second.
