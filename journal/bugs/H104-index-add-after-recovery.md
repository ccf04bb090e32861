# H104: after `recover`, `index add` failed until the lost nodes were replaced

**Found by** a model tester of the recovery.

**How it showed.** Two of three nodes were lost, and `recover` succeeded. `index add` then answered `UNAVAILABLE: 2 of 3 nodes did not report their free memory`.

**Cause.** A majority of the members must estimate the index's size. As in [H89](H89-restore-awaits-lost-nodes.md), the vacant IDs of the lost nodes counted as members.

**Fix.** The estimate omits vacant IDs. Scheduled expiry still counts them, as documented: the clock of one survivor must not decide a purge.

**Test.** `TestIndexIsAddedAfterARecoveryWithoutReplacements` failed before the fix.

**Cost.** None measured.
