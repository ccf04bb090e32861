# H24: restarts accumulated data log segments

**Found by** a model tester of the known issues.

**Symptom.** Each start with writes added two segments, and each kept a descriptor. With `ulimit -n 128` the 43rd start failed.

**Cause.** Only one epoch appends to a segment, so a start closes the open ones. The cleaner selected by live share alone, and a
checkpoint, without which no replayed segment can be cleaned, was due only by size.

**Fix.** The cleaner also merges segments below an eighth of the full size, while it could clean more than 8 of them in the main stream or in the
blob streams. More than 8 such segments after the checkpoint make another due.

**What failed.** That alone ended at the 68th start. A segment with retained changes stays whole, and their age counts from zero after each
start. So only 16 small segments keep a descriptor, and the others are opened for each read.

**Tests.** `TestRestartsDoNotAccumulateSegments` and `TestSmallSegmentsAreReadableWithoutADescriptorEach`.

**Cost.** One more directory checkpoint per 8 short runs, a copy of the small segments, and two system calls per read from those beyond 16.
