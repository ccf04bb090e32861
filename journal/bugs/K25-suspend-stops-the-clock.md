# K25: a suspend hid the age of a replica's index

**Found by** a model tester, from reading.

**How it showed.** Only in a unit test, with clock readings as a suspend leaves them: the wall clock an hour later, and the monotonic clock a second later. The replica
took its index for fresh. No machine was suspended.

**Cause.** A barrier's age was measured on the monotonic clock, which a suspend stops.

**Fix.** The age is the larger of those on the monotonic and the wall clock. `CLOCK_BOOTTIME` was not chosen: only Linux has it, and the simulation could not control it.

**Tests.** `TestBarrierAgesDuringASuspend`, and `TestReplicaServesOnlyAfterABarrierThatFollowsASuspend`, which fails if only `GetIndexStatus` is reverted.

**Cost.** After a forward step of the wall clock, a replica does not serve until its next barrier.

A hypervisor that stops every clock of a machine leaves no local trace. So the fault model keeps its assumption.
