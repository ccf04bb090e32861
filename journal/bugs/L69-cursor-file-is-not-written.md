# L69: `changes --cursor C --cursor-file F` did not write F on an idle cluster

**Found by** a model tester of the clients.

**How it showed.** No change had followed C, and the command exited with 0. The next run, with only `--cursor-file F`,
started at the present and printed 0 of 100 deletes.

**Cause.** The command wrote the file only if the page's cursor differed from the request's, which did not come from the file.

**Fix.** It compares with the cursor that the file holds.

**Test.** `TestCursorFileReceivesACursorThatDidNotAdvance`.

**Cost.** One more write of the file in such a run.
