# L43: a divided batch applied an operation after a failure on its id

**Found by** a model tester of the memory fixes.

**How it showed.** During an upgrade from 0.3.0, a batch of a conditional patch, 998 puts and a delete went to the old node. The patch got `VERSION_CONFLICT`, and the delete still removed that record.

**Cause.** Since the fix of B13, a leader proposes each part of a large write as its own command. The state machine remembers failed ids only within one command.

**Fix.** The leader builds each part from the results so far. An operation on an id that has failed gets that failure, and is not proposed.

**Test.** `TestDividedWriteRefusesLaterOperationsOnAFailedID`.

**Cost.** Each such operation ends a part, so the batch can take more commits.
