# L62: without the metadata group, import missed a concatenated header

**Found by** a model tester of the fix of H39.

**How it showed.** The first file's header was `id,seller,category`, and the second's `Seller,Category,id`. That header was imported as a row,
and the next row changed the record that its seller cell named. The exit status was 0.

**Cause.** With an unconfirmed schema, a name that is not exactly a field is an error. The checks for a later header took each error to mean
that the cell names no column.

**Fix.** They pass that error on, which stops the import unless the schema is confirmed: see [H59](H59-import-fails-after-short-outage.md).

**Test.** `TestLaterHeaderIsNoRowWithAnUnconfirmedSchema` fails without the fix.

**Cost.** Without the metadata group, an import also stops at a row with the cell `id`, or at a malformed row with a cell that ends with it.
