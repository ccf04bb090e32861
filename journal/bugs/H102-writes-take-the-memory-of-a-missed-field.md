# H102: writes took the memory of a field that a smaller node had missed

**Found by** a model tester of the capacity fixes, from a developer's lead.

**How it showed.** Two nodes had 256 MiB, and a third with 128 MiB was down during `index add`. Creates stopped at 4,500 records, which fit the third.
When it returned, 3,304 and 3,002 more were admitted in two runs. Its backfill then waited for 17 MB, and `verify` failed. Without writes during its return, it built the field.

**Cause.** The [estimate](B28-keywords-beyond-a-down-voter.md) of a member's limits ended when it served, which it does during a backfill. Its own report counts the missing field's memory as free.

**Fix.** A node reports its complete fields. A node that has a ready field which a peer lacks lowers the limits in its own report to its estimate for that peer,
so they also apply if that peer leads. The same runs admitted no more records, and `verify` succeeded.

**Test.** `TestWritesLeaveASmallerNodeTheMemoryOfAFieldThatItMissed` fails without the fix.

**Cost.** While a ready field does not fit a smaller node, its shards refuse creates and new keywords, as they did while it was down. Deletes or `index drop` end that.
`NodeReport` gains `complete_fields`. A node of an earlier release sends none, and is limited only by its own report.

**Limit.** With one node of 0.3.0 or 0.4.0 among the two that ran, 101,442 and 93,148 records were admitted while the smaller node was down,
against 76,560 with this release alone. Its backfill then waited for 7 MB. The protection is complete only once every node is upgraded.

**A race in its test.** On a busy machine the restarted node sometimes reported that its records exceed the index memory, instead of a waiting backfill. 16 runs did not repeat that.
From reading: a node without a checkpoint took the missed field for complete if the new schema arrived before its first row, and so could not suspend it.
Such a field now stays pending. `TestRebuildOmitsAnUnfinishedOrMissedFieldThatDoesNotFit` forces that order, and fails without the fix.

**A second restart.** The stored schema then had the field, so a node without a checkpoint still built it with the others. A node now saves its first checkpoint at once,
and a field that a loaded checkpoint lacks counts as missed. `TestMissedFieldStaysPendingAfterASecondRestart` fails without either half.
A separate file of complete fields was rejected as a second record of the same fact. So a node that loses its checkpoint while such a field waits still builds it with the others.
