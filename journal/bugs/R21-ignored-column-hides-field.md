# R21: no flag could tell `price` from `fields.price`

**Found by** a model tester of the fixes.

**Symptom.** `--ignore-columns price` refused a file with both columns, which 0.4.0 imported.

**Cause.** The fix of L10 made both one name.

**Fix.** Where a header or row has both, the column flags compare the prefix too.

**Test.** `TestColumnFlagsDistinguishAColumnFromItsPrefixedField`.

**Cost.** None.
