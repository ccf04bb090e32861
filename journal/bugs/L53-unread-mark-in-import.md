# L53: import discarded a payload if a later row of the batch had the unread mark

**Found by** a model tester of clients and connectors.

**How it showed.** After an import of an export followed by the feed's records, 100 of 100 records had no payload.

**Cause.** The fix of L13 added the mark, and `combineOperations` took it for a value. The comparison of uncertain rows did too.

**Fix.** A marked part takes the earlier row's value, and the comparison ignores it.

**Test.** `TestUnreadMarkKeepsTheValueOfAnEarlierRow` fails without the fix.

**Cost.** None.
