# L64: a retry that was cut inside the last row left the truncated value

**Found by** a model tester of the fixes to search and import.

**How it showed.** A pipe ended with `m2,1500` and no line break. The next run ended at `m2,15`, and the third was whole. It exited with 0, and the price stayed 15.

**Cause.** Any other text replaced a row that may be truncated. The third run then reused the idempotency key of the first.

**Fix.** The checkpoint stores the length of that stream. Another unfinished version of the row is refused unless its stream is longer.

**Test.** `TestShorterRetryKeepsTheLastRow` fails without the fix.

**Cost.** One more optional member in the checkpoint.
