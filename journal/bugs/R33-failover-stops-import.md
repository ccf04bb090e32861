# R33: a leader failover stopped an import whose pending rows were all rejected

**Found by** a model tester of clients and connectors.

**How it showed.** With `--mode patch`, absent ids and a paused leader, the import exited after 1.8 s with `OUTCOME_UNKNOWN`.

**Cause.** The import assumed that a call without progress had used the whole `--timeout`. The client returns at once if a final error follows an ambiguous attempt.

**Fix.** The import measures the time since its last progress, and repeats the call until that reaches `--timeout`.

**Test.** `TestImportRetriesUntilItsTimeout` fails without the fix.

**Cost.** The last call may end up to one client timeout after `--timeout`.
