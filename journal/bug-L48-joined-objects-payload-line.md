# L48: a payload line was imported as a row after two objects on one line

**Found by** a model tester of the fixes. The fix of [L42](bug-L42-malformed-row-payload-line.md) had missed this case.

**Symptom.** After `{"id":"x"}{"id":"a","payload":[`, as from `cat` of a file without a final line break, the next line changed another record.

**Cause.** Only a syntax error in the first value of a line started the check for nested lines.

**Fix.** Text after that value starts it too.

**Test.** `TestPayloadLinesOfAMalformedObjectAreNeverRows`, with two more cases, failed before the fix.

**Cost.** None.
