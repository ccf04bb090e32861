# R32: `import --resume` refused a stream that had ended at a line break inside a row

**Found by** a model tester of clients and connectors.

**How it showed.** The producer failed after the first line of a quoted cell, or printed an error message. Every resumed run then reported that the rows differ.

**Cause.** Only a last line without a line break counted as possibly truncated.

**Fix.** An invalid last row of a stream counts too.

**Test.** `TestStreamResumesAfterALineBreakInsideARow` fails without the fix.

**Cost.** An invalid row of a pipe waits for the next one, and a resumed run reports an invalid last row again.
