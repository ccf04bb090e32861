# B3: price patches of records with lists exceeded the lag bound

**Found by** a model tester of stress.

**How it showed.** Patches of one price, in records with 16 lists of 64 keywords, lagged every replica by 8 to 11 s.

**Cause.** The leader weighed the patch, but the builder weighed the whole record. The window was about 80 times too large.

**Fix.** If the schema allows large records, the leader reads those that a command touches, and charges their entries to the
[work windows](B2-burst-after-cheap-writes.md). The index measures its rates in the same unit.

**Test.** `TestCommandsAreChargedForTheRecordsThatTheyTouch` and `TestLagBoundHoldsAfterAbruptChangesOfTheMix`.
In the original case, the lag fell from 8.9 s to between 1.5 and 1.7 s.

**Cost.** With such a schema, the leader reads each record twice, and once for a refused write. It reads no more than one log entry can apply.
