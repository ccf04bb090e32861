# W30: an unquoted delimiter shifted the columns of a CSV row

**Found by** a model tester of clients and connectors.

**How it showed.** `m2,1,250,` below `id,price,category` stored the price 1 and the category `250`.

**Cause.** Empty cells beyond the header were ignored.

**Fix.** A row with more cells than the header is rejected. A comparison with other rows would not do, because the first row, or all, can have the fault.

**Test.** `TestRowWithMoreCellsThanTheHeaderIsRejected` fails without the fix.

**Cost.** If only the rows end with a delimiter, the header needs one too. The error says so.
