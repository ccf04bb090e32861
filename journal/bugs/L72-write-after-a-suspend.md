# L72: a write that waited through a suspend of its coordinator had no deadline

**Found by** a model developer, from reading.

**How it showed.** Only in unit tests, with the clock readings that a suspend leaves. No machine was suspended.
`SIGSTOP` does not cause it: in two pauses of 33 s, none of 600 pending operations was applied afterwards, against 558 after a pause of 5 s.

**Cause.** The bounds of [L2](L2-late-writes.md) used only the monotonic clock, which a suspend stops. The resumed node noticed no pause.
The leader refused its first call, but the retry had a new clock reading, and so the rest of its 30 s. By then the write's key could have expired.

**Fix.** Both bounds take the larger of the times on the monotonic and the wall clock, as for [K25](K25-suspend-stops-the-clock.md).

**Tests.** `TestDeadlinePassesDuringASuspendOfTheCoordinator` and `TestSuspendOfTheMachineIsAPause`.

**Cost.** A forward step of the wall clock counts as a pause, so writes can get a retryable error. A hypervisor that stops every clock still leaves no trace.
