# R41: a bad row whose last cell was `ID` stopped the import

**Found by** a model tester of the fixes to search and import.

**How it showed.** The row `m2,12" vinyl,ID` stopped an import with an error about the header of another file. Release 0.4.0 rejects only that row.

**Cause.** The fix of [L54](L54-later-header-missed.md) took that cell for the end of a header.

**Fix.** `id` alone counts only in a file of at most two columns. In others, the rows below such a header are rejected for their cell count.

**Test.** `TestJoinedLinesAreToldFromBadRows` fails without the fix.

**Cost.** None.
