# R5: a pause during a sweep stopped reclamation for twice its length

**Found by** a model tester of long runs.

**Symptom.** After a process pause of 180 s, an idle node kept its tombstones for 370 s.

**Cause.** The rest after a slice was twice the slice's wall time, which included the pause. The store's replacement of a range had the same mistake.

**Fix.** Both count at most 50 ms of a slice.

**Test.** `TestProcessPauseDoesNotSuspendTheSweep` and `TestProcessPauseDoesNotSuspendAReplacement`.

**Cost.** A slice that really takes over 50 ms is followed by a shorter rest than before.
