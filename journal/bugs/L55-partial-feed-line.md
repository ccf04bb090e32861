# L55: after a full disk, `changes` appended a change to a partial line

**Found by** a model tester of clients and connectors.

**How it showed.** The disk filled inside the first line of a page. The next run printed the page directly after the fragment, so that change was on no valid line.

**Cause.** The command did not look at the end of its output file.

**Fix.** If it can read the file, and the last byte is no line break, it prints one first. Truncating after a failed write would not cover a crash.

**Test.** `TestChangesStartsAfterAPartialLine` fails without the fix.

**Cost.** The fragment stays, as an invalid line.
