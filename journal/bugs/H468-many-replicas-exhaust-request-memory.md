# H468: empty 128 MiB nodes with 1,024 replicas refused five writes a second

**Found by** a model tester.

**How it showed.** Three empty nodes refused 73 of 75 batches and 28 of 30 searches for lack of request memory, of which requests held a seventh.

**Cause.** The replicas alone nearly filled the Go runtime's limit, so the governor withheld the request memory, which freed nothing.
Each replica had two goroutines, and each commit copied the index of every shard's change log.

**Fix.** An idle replica has no goroutine, a commit copies a 32nd of that index, and the governor counts the memory that the replicas borrow from the records.
[replica-memory.md](../replica-memory.md) has the measurements. No request of that load fails now.

**Tests.** `TestReplicasOfAnEmptyNodeTakeNoRequestMemory`, `TestIdleReplicasHaveNoGoroutines`, `TestAppliersOfManyGroupsShareFewGoroutines` and `TestEditDoesNotCopyTheChangeLogsOfAllShards`.
