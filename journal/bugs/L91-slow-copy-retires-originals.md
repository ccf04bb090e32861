# L91: a recovered copy that joins only itself retires its originals

**Found by** a model tester of [the rule for copied directories](../lost-nodes-and-copies.md). The code before that rule had it too.

**How it showed.** A copy of n0 was recovered with only itself in `--join`, while the original n0 was down. About 100 ms after it logged its new incarnation, the serving n1 set its data aside.
That happened in 1 of 96 runs on a loaded machine. A script delayed the copy's `fsync`. n1 and n2 then set their data aside in 3 of 3 runs, although
the original n0 had run since the copy, and in 0 of 3 without the delay.

**Cause.** `storeIncarnationAddress` cleared the former addresses in memory, and then wrote their file. Until that returned, `GetState` and the transport were in the former incarnation,
so discovery dialed the originals' addresses. They learned the copy's address, and read their ban in a Raft handshake.

**Fix.** The former addresses stay in memory until the state of the new incarnation has been delivered.

**Test.** `TestNodeThatEntersAnIncarnationNeverListsItsFormerAddresses` checks before each file operation, and failed before the fix. The script failed in 1 of 5 runs on commit 1089ade7, and in 0 of 7 after the fix.

**Cost.** No I/O was added. It was not timed.
