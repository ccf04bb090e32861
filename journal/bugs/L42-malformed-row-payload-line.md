# L42: a line of a malformed object was imported as a row

**Found by** a model tester of the fixes.

**Symptom.** After `{"id":"k","price":NaN,"payload":[`, the payload's next line changed another record.

**Cause.** The fix of L15 took an object with an early syntax error for a truncated row.

**Fix.** After a syntax error, `checkTopLevel` looks at the line that follows the next valid row. A comma or a closing bracket stops the import.

**Test.** `TestPayloadLinesOfAMalformedObjectAreNeverRows`.

**Cost.** In a pipe, the first row after a malformed line waits for the next line.
