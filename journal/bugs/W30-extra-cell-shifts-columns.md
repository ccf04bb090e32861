# W30: an unquoted delimiter shifted the columns of a CSV row

**Found by** a model tester of clients and connectors.

**How it showed.** `m2,1,250,` below `id,price,category` stored the price 1 and the category `250`.

**Cause.** Empty cells beyond the header were ignored.

**Fix.** A row with more cells than the header is rejected, unless all rows are padded with empty cells. If the first row has such cells, the rows in the next 256 KiB decide.
They are not padding if a row lacks them or has a value there, or if every row has a number such as `1,250`.
The first version of the fix rejected padded files too, which a model tester of the fix corrected.

**Test.** `TestRowWithMoreCellsThanTheHeaderIsRejected` and `TestShiftedCellsAreNotTakenForPadding` fail without the fix.
`TestRowsThatAreAllPaddedLoadLikeCleanRows` fails with its first version.

**Cost.** If only some rows are padded, the header needs the padding too. The error says so. A table in which every one of those rows has another unquoted delimiter
and an empty last column has the same text as a padded one, and is read as one.
