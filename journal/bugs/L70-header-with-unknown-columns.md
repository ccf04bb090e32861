# L70: import took a later header with unknown columns for a row

**Found by** a model tester of clients and connectors.

**How it showed.** A file with `stock,id` was appended to one with `id,seller`. Its row `7,1002` overwrote record 7, with exit status 0.

**Cause.** A line was a row unless known names showed it to be a header. [L54](L54-later-header-missed.md) and its successors had only added evidence of that kind.

**Fix.** The default is reversed: a line with the cell `id` is a header, whatever its other cells are. The same holds for a header that is joined to a row.
`m1,id` and `stock,id` cannot be told apart, so `--same-columns` declares such cells to be values.

A line with several numbers in the embedding column is always a row.
Two more exceptions keep the country `ID` usable. Both need a spelling other than the header's, outside the id column. A line with a valid int64 is a row,
so `stock,2024,ID` below `id,price,seller` is still taken for one. That stays a known issue: its text is also a valid row, and a stop there would affect every file with that country. A line with a wrong cell count and no known name is rejected, like every row below such a header.

**Test.** `TestNoRowBelowAHeaderWithOtherColumnsIsImported` enumerates headers of two and three columns, and fails without the fix.

**Cost.** Unless those rows have embeddings, a file with the language code `id`, or with `ID` below the header `ID` or in a row without numbers, needs the flag.

**Attempt, undone.** Commit fdaa39b8 classified cells as digits, no digits or mixed. A line with `ID` and a valid int64 was a header if up
to 100 cells below `ID` had the class of the earlier ids, and a column gained a class there. Of a tester's six concatenated files it stopped
two ([L89](L89-repeated-header-hides-first.md)). It also stopped 1 of 300 random valid files, and three written for the purpose, such as
the models `Golf, ID, ID.3, ID.4` with ids like `m1`. No threshold separates the two: the valid rows `m2,5,ID` and `m3,5,ID.3` have the
classes of the header `q1,2024,Id` and its row `x7,9,m2`. `TestIDIsAValueWhateverRowsFollow` fails with that commit.

**Final fix.** Both exceptions for the country are deleted, with `TestIDIsAValueWhateverRowsFollow`. Every header has a cell that normalizes to `id`, so such a line stops the import
unless it repeats the columns or has an embedding. A file with the country `ID` and no embeddings now needs `--same-columns`, which the error names.
`TestHeaderWithANumberAsANameStopsTheImport` fails on 0.5.0.
