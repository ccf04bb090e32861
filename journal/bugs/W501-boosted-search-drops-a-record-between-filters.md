# W501: a boosted vector search omits a record whose edit moves it between two boosts

**Found by** a model tester.

**How it showed.** A record changed between three boosted plans. 18 to 36 of 20,000 searches omitted it.

**Cause.** Each boost's filter has its own round, and each round examined only the edits since its own start.

**Fix.** A search of several rounds ends with the rows that were edited since the first. If the edit log has lost them, it measures every match.

**Test.** `TestBoostedSearchKeepsARowThatIsEditedBetweenRounds` makes one edit before each slice in turn. A first version edited before every slice, and passed without the fix:
the first round then always saw a near version.

The mechanism and its cost are in [reads beside edits](../reads-beside-edits.md).
