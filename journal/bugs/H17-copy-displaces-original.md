# H17: a copy made a healthy original set its data aside

**Found by** a model tester of the known issues.

## A crossed `--join`

**How it showed.** A node of a staging copy restarted with a production node in its `--join`, while the counterparts of both were down.
The production node set its data aside.

**Cause.** Both clusters had the same IDs, and 250 ms without an answer counted as proof that no second process existed.

**Fix.** The copy has its own [incarnation](L5-recover-on-a-copy.md#fix-incarnations), so the two refuse each other whichever nodes run.

**Test.** `TestClusterAndItsCopyRefuseEachOtherWhileTheCounterpartsAreDown` failed before the fix.

## A paused original

**How it showed.** A copy started during a 5 s pause of its original, and took its place. The original set its data aside and exited.

**Cause.** The probe for the original took a timeout for a move, although the connection had been accepted.

**Fix.** A probe tells an absent process from a silent one. A copy that has found a silent process waits until that process answers or its
address refuses the connection. The probes between members use the same rule, in place of the 250 ms.

**Test.** `TestCopyWaitsForItsPausedOriginal` failed before the fix. `TestMovedNodeIsNotTakenForACopy` had expected a move to pass a
silent listener. It now expects a refusal, and the move once that listener has closed.

**Cost.** A node that moves away from a frozen process does not start until that process ends.

## What cannot be detected

A machine that accepts no connection, such as a paused virtual machine, sends the same packets as one that is turned off: none. A node must
be able to move away from the second with only its `--name` and `--join`, so a copy also takes over from the first. An empty node with the
same name would too. No acknowledged write is lost, because the peers still compare the copy with the stamps that they have witnessed.

**Fix by [declared identity](../declared-identity.md).** A copy at a new address takes part only if `--moved-from` declares a move.

**Test.** `TestUndeclaredCopyDoesNotDisplaceItsUnreachableOriginal`.
