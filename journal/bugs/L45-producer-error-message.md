# L45: a producer's error message discarded the checkpoint of a piped import

**Found by** a model tester of the fix of L32.

**How it showed.** A producer failed after 2,000 rows, and its second attempt printed only an error message. The third attempt, with `--resume`, applied every row again and undid another client's edit.

**Cause.** Any stream with another first row started a new import, also if that row was invalid.

**Fix.** If the checkpoint has imported rows, `--resume` refuses a stream whose first batch has no valid row, and names the first row's defect.

**Test.** `TestProducerErrorMessageKeepsTheCheckpoint`.

**Cost.** A new job that starts with a whole batch of invalid rows needs a new checkpoint, or no `--resume`.
