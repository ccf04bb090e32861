# R18: the repeat of a `recover` whose response was lost failed

**Found by** the fault tests of a lost majority, on a busy machine.

**How it showed.** An attempt succeeded after its timeout. Every repeat was `INVALID_ARGUMENT`, like a request that never changed anything.

**Cause.** A recovery keeps each lost name as a member with a random ID, which looked like any node that is down.

**Fix.** That ID is derived from the lost one. A request that names only such members, and finds no lost majority, succeeds without a change.

**Test.** `TestRepeatOfAFinishedRecoverySucceeds` failed before the fix. The fault tests have their original timeouts.

**Cost.** None. The repeat does not list the recovered shards again.
