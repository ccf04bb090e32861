# W29: `--payload-columns price` moved `fields.price` out of the rows that had no `price`

**Found by** a model tester of the fixes to search and import.

**How it showed.** Every JSON row had `fields.price`, and some also a `price` for display. The others got no price field, and the import exited with 0. Release 0.4.0 keeps the field.

**Cause.** The fix of [L10](L10-ignored-column-is-imported.md) made both names one for both column flags. That of [R21](R21-ignored-column-hides-field.md) exempted only the rows that have both.

**Fix.** `--payload-columns` compares the prefix again, as documented.

**Test.** The end of `TestColumnFlagsMatchNestedFields` had required the move. It now requires the field, and fails without the fix.

**Cost.** None.
