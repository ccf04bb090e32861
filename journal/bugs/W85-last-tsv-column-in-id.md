# W85: an unnamed last column of a TSV file becomes part of each id

**Found by** a model tester of the fix of W55.

**How it showed.** A TSV file had only `id` and then an unnamed column. With or without `--ignore-columns '#2'`, import created the id `m1\tnote`, and exited with 0.
It did so before that fix too.

**Cause.** `findName` trims the header's last tab, so the comma and the tab both give `id` the index 0. `NewCSVReader` then keeps the comma.

**Fix.** The rule of [W55](W55-tsv-index-becomes-part-of-id.md) replaces that one, at no cost.

**Test.** `TestTabBesideAnUnnamedColumnIsADelimiter` has this case.
