# L47: a null in an ignored column erased the field of that name

**Found by** a model tester of the fixes. The fix of [R21](R21-ignored-column-hides-field.md) had missed this case, which no release has.

**Symptom.** `import --mode replace --ignore-columns price` stored `{"id":"v","price":null,"fields":{"price":99}}` without a price, and exited with 0.

**Cause.** Null members were dropped first, so the row seemed to have only `fields.price`, which the flag then selected.

**Fix.** A null member counts when the flags are matched.

**Test.** `TestNullMemberIsDistinguishedFromItsPrefixedField` failed before the fix.

**Cost.** None.
