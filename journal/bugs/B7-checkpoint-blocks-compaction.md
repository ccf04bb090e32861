# B7: a checkpoint withheld memory that admission had offered

**Found by** a model tester of stress.

**Symptom.** Full nodes freed keywords, and clients wrote lists during a slow checkpoint. All replicas stopped serving for 9 s.

**Cause.** Admission counts the free blocks of every pool. Another pool can use them only after a compaction, which paused during a checkpoint.

**Fix.** A batch that lacks memory aborts the checkpoint. All of a checkpoint's reads pass one guard, which is never held during I/O, so the abort does not
wait for the disk. The batch is tried again after 2 MiB are released, then after 4 more, and so on, where it used to wait for the whole compaction.

**Test.** `TestStalledCheckpointDoesNotWithholdFreedMemory` fails without the fix. `TestCheckpointAfterAnAbortedOneIsExact` checks the next checkpoint.

**Cost.** The next checkpoint starts 10 s after an aborted one, so the change log and a restart's replay are longer meanwhile.
