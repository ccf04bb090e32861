# W505: a hybrid search with `group_by` returns a short page if one of its records is sold

**Found by** a model tester.

**How it showed.** A record of the page was sold during the search. The page was short, and so had no cursor.

**Cause.** At the greatest depth, each ranking continued with exactly one page of other groups, so a record that the second read rejected had no replacement.

**Fix.** The rankings continue with what the page still has room for, until no group has fewer records than they offered. Records that were read stay on the page,
so each pass makes progress. Repeating the whole search was rejected, because it needs a pass in which no group loses a record.

**Test.** `checkSalesInGroups` in `TestReadsKeepRecordsThatAreEditedMeanwhile` fails if the rankings continue only once.

The mechanism and its cost are in [reads beside edits](../reads-beside-edits.md).
