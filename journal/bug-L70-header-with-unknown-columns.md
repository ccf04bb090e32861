# L70: import took a later header with unknown columns for a row

**Found by** a model tester of clients and connectors.

**How it showed.** A file with `stock,id` was appended to one with `id,seller`. Its row `7,1002` overwrote record 7, with exit status 0.

**Cause.** A line was a row unless known names showed it to be a header. [L54](bug-L54-later-header-missed.md) and its successors had only added evidence of that kind.

**Fix.** The default is reversed: a line with the cell `id` is a header, whatever its other cells are. The same holds for a header that is joined to a row.
`m1,id` and `stock,id` cannot be told apart, so `--same-columns` declares such cells to be values.

A line with several numbers in the embedding column is always a row.
Two more exceptions keep the country `ID` usable. Both need a spelling other than the header's, outside the id column. A line with a valid int64, such as
`stock,2024,ID` below `id,price,seller`, is a row unless its neighbors show otherwise. `hasMovedIDs` classifies cells as digits, no digits or mixed.
The line is a header if the next cells below `ID`, up to 100, all have digits and a class of the earlier ids, and that column or the id column gains a class there.
Ids without digits, ids of another class than before, and tables whose classes all agree stay a known issue: a stop there would affect ordinary files with that country.
A line with a wrong cell count and no known name is rejected, like every row below such a header.

**Test.** `TestNoRowBelowAHeaderWithOtherColumnsIsImported` enumerates headers of two and three columns, and fails without the fix.
So does `TestHeaderWithANumericNameIsFoundByItsRows`. `l70_header_with_numeric_name.py` shows the remainder.

**Cost.** Unless those rows have embeddings, a file with the language code `id`, or with `ID` below the header `ID` or in a row without numbers, needs the flag.
In a pipe, a row with `ID` waits for the next row. In three alternating dry runs of 500,000 rows on a busy machine, the CPU time was 1.8 to 2.6 s, against 2.2 to 2.7 s
without `hasMovedIDs`. With `ID` in every row it was 6.3 to 7.3 s, against 4.0 to 4.6 s.
