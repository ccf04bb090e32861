# R852: a full disk refused a delete that followed puts in one batch

**Found by** seed 9 of the simulation, which reported `CAPACITY_EXCEEDED` for two deletes.

**Cause.** A leader proposes only the first operations of a write that exceeds its window. Admission refuses a command without a delete when the disks are full,
and that refusal became the result of the whole write, with its later deletes.

**Fix.** Such a part is admitted like a command with a delete. Its puts fail when they are applied, and the coordinator sends the rest again.

**Test.** `TestPartBeforeADeleteIsAdmittedLikeTheWholeWrite`. The same seed passed with this change alone.
