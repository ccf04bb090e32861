# H114: after `recover`, a restore with an expiry schedule cannot finish

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three nodes were lost during a restore. After `recover`, the repeated `restore` loaded the records and failed with
`restore the expiry schedule: UNAVAILABLE: 1 of the 3 nodes reported their clocks`. The cluster stayed reserved, and refused key reads.
That happened in 3 of 3 runs, and in 0 of 3 without a schedule. `--no-expiry` lets the restore finish.

**Cause.** `SetExpiry` calls `readMajorityTime`, which counts the vacant IDs of the lost nodes. The fix of [H89](H89-restore-awaits-lost-nodes.md) omits them only from the reservation.

**Fix.** During a restore, `SetExpiry` reads the clocks of a majority of the nodes that are not vacant. That time only sets the first due time.
A purge, and the check of a field outside a restore, still need a majority of all nodes, so a survivor's wrong clock deletes nothing.

**Test.** `TestRestoreSetsItsScheduleAfterARecoveryWithoutReplacements` failed without the fix.

**Cost.** Not measured.
