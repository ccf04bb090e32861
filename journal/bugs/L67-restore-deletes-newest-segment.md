# L67: a restore that only deleted the newest Raft segment was not recognized

**Found by** a model tester of the storage fixes.

**Symptom.** `cp -a` listed `raft/` before a segment rotation, and read the files after it. The node crashed within 10 s, and `rsync -a --delete`
restored the copy. With its witness down, it voted, and all 50 later acknowledged records were absent, on ext4 and on tmpfs.

**Cause.** Every copied file of `raft/` was current, the anchor too, so the restore changed none of them.

**Fix.** Each rotation renews the origin marker before the new segment takes a write. A listing that lacks the segment lacks the new anchor too.

**Rejected.** A second sentinel in the previous segment needs `FIEMAP` and a free block. It still lost the records on tmpfs.

**Test.** `TestMarkerIsRenewedBeforeTheFirstWriteToANewSegment`.

**Cost.** Commits wait for one marker per segment, which has up to 20 MiB. That was not measured. Such a `cp` now reports the missing anchor.
