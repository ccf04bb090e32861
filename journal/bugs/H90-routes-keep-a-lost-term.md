# H90: after `recover`, a node sent a child's writes to its lost leader

**Found by** a model developer, while testing the fix of [K13](K13-recover-after-a-missed-split.md).

**How it showed.** In three of three runs, writes at one survivor got `UNAVAILABLE`, with `the last known leader does not respond`. They succeeded at the other.

**Cause.** The routing table accepts a leader only with a higher term. A child that splits off a recovered parent starts its terms anew, and can have the ID
and range of a lost child. By the code, that also applied to a split that was reserved before the loss and repeated afterwards.

**Fix.** The table forgets its terms when the metadata records lost nodes.

**Tests.** `TestRecoveryResetsTheKnownTerms` and `TestRecoveryRepeatsASplitThatTheSurvivorMissed` failed before the fix.

**Cost.** After a recovery, each node guesses the leaders until it receives a hint, as after its start.
