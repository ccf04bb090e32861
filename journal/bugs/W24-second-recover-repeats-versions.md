# W24: a second `recover` from an earlier directory repeated lost versions and cursors

**Found by** a model tester of the operator's tools.

**Symptom.** Two recoveries from one state gave a record the same version with different contents. An `if_version` and a feed cursor
from the first history were accepted in the second.

**Cause.** A recovery added the constant 2^40 to the version and the sequence.

**Fix.** It also adds a number below 2^40 that derives from its random Raft term, as a [branch](L57-cursor-after-rollback.md) does.
A stale cursor is then accepted with a probability of the retained changes divided by 2^40. Purge IDs skip a random number too.
The wall clock would order the histories, but nothing else trusts it.

A skip of versions shrinks to a sixteenth of what remains below 2^52 - 2^48, and at least 2^24. By calculation that begins after about 2,000 recoveries.

**Tests.** `TestRecoveriesOfOneStateSkipDifferentNumbers`, and `TestRecoveriesKeepVersionsRestorable` with 5,000 recoveries. Both failed with the constant gap.

**Cost.** The recovery's entry has version 4 in an upgraded cluster. In any other it keeps the constant, which earlier releases apply.
