# L48: a payload line was imported as a row after two objects on one line

**Found by** a model tester of the fixes. The fix of [L42](L42-malformed-row-payload-line.md) had missed this case.

**Symptom.** After `{"id":"x"}{"id":"a","payload":[`, as from `cat` of a file without a final line break, the next line changed another record.

**Cause.** Only a syntax error in the first value of a line started the check for nested lines.

**Fix.** Text after that value starts it too. A search of single edits then found damage just after the payload line.
Now a line that fits as a value of an unclosed object is a row only if the next line starts a row too.

If the whole opening or closing line of the object is missing, the payload line is still imported. With the closing line missing, the file is byte for byte a truncated row
followed by whole rows, which must be imported. With the opening line missing, nothing before the line's end distinguishes it from a row, and a pipe's rows must not wait for later input.

**Test.** `TestPayloadLinesOfAMalformedObjectAreNeverRows`, with two more cases, and `TestNoEditMakesAPayloadLineARow` failed before the fix.

**Cost.** None.
