# L65: import missed a joined header that ends with a delimiter, and stored a joined `sep=`

**Found by** a model tester of the fixes to search and import.

**How it showed.** The first of two concatenated files had no final line break. With empty trailing columns, the later rows had seller and category swapped. With `sep=;`, a category became `csep=`.

**Cause.** The check of [L54](L54-later-header-missed.md) stopped at the empty last cell, and a joined `sep=;` only adds an empty cell.

**Fix.** The check skips empty last cells, and a row that ends with a `sep=` line is rejected.

**Test.** `TestJoinedLinesAreToldFromBadRows` fails without the fix.

**Cost.** A value that ends with `sep=` needs quotes if one delimiter follows it and ends the row.
