# H97: an interrupted `recover` could not be resumed after the loss of a further node

**Found by** a model tester of [the fix for missed splits](K13-recover-after-a-missed-split.md).

**How it showed.** The survivor crashed after the recovery of a parent, and before its repeated split. Then a node without any shard was lost too.
With that name added, `recover` answered `no replica of shard 2 survives`, although the parent held its records. Without the further loss it resumed.

**Cause.** A parent that had a majority again was split only if a survivor had banned every named node.

**Fix.** A parent with a majority and a wider range than the metadata's is split, whatever the names.

**Test.** `TestRecoveryRepeatsTheMissedSplitOfARecoveredParent` failed before the fix. The case on processes passed with it.

**Cost.** None measured.
