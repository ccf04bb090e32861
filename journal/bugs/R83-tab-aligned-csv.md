# R83: import refuses a CSV file whose last column is aligned with tabs

**Found by** a model tester of the fix of W55.

**How it showed.** Import refused the headers `price,\t\tid` and `id,price,seller|id` for an unknown column. It read both before that fix.

**Cause.** `NewCSVReader` takes the delimiter that gives `id` the highest index, even if its other columns are then unknown.

**Fix.** The rule of [W55](W55-tsv-index-becomes-part-of-id.md) replaces that one, at no cost.

**Test.** `TestTabBesideAnUnnamedColumnIsADelimiter` has this case.
