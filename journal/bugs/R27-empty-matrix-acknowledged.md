# R27: Python took an empty matrix for an unread embedding

**Found by** a model tester of the fixes.

**Symptom.** A write with `if_version` and an embedding of shape `(0, 2)` was acknowledged, and the old embedding stayed. Release 0.4.0 refused it.

**Cause.** Since the fix of L40, a conditional write took any object of size 0 for a mark that had passed through JSON.

**Fix.** Only an empty list and the shape `(0,)` count, which are what JSON makes of the mark.

**Test.** Python's `test_conditional_write_refuses_an_empty_matrix`.

**Cost.** None.
