# R1: a record at the limit of fields made a backup unrestorable

**Found by** a model tester of the operator's tools.

**How it showed.** Every restore into new nodes failed with `fields has 30722 bytes, above the limit of 30720`.

**Cause.** A new cluster numbers its fields by name, and the header of a field from ID 32 takes one more byte.

**Fix.** Restored records may have 32 more bytes, which is the most that any numbering adds.

**Test.** `TestRestoreAcceptsARecordAtTheLimitOfFields` failed before the fix.

**Cost.** A patch of such a record is refused unless its result is within the usual limit.
