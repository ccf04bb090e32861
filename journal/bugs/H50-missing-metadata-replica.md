# H50: the only metadata voter ran on without its replica

**Found by** a model tester who read the code, and reproduced by a model developer.

**How it showed.** A single node whose `cluster-register` was deleted served records, but was never ready, and a linearizable `status` was
`UNAVAILABLE`. It reported only that its replica of the metadata was recovering. With `--replicas 1`, a damaged node must exit.

**Cause.** A node without that file waits for a snapshot, also if no other node could send one.

**Fix.** A node that is the metadata group's only member exits, names the file, and leaves its data in place.

**Test.** `TestSoleMetadataVoterExitsWithoutItsReplica` failed before the fix.

**Cost.** Such a node no longer serves its shards until the file is back.

## Leads that showed no bug

| lead | outcome |
|---|---|
| A moved node stays `recovering` while its old process is paused. | A copy of a paused node waits, and logs the address of that process. It was ready once the process was killed. The documents require this, because the process may be its original. |
| H2 also affects snapshots. | The fix of H2 gave each streaming call its own connection. `TestNameIsResolvedAgainAfterItLedToAnotherNode` covers that kind of call. |
| A `--join` that names two clusters is not refused if one seed is slow. | True by the code, for a seed that takes over 1 s; it was not run. The refusal covers the seeds that answer. A list may name nodes that are down, and no timeout tells those from slow ones. The node joins one of the clusters that it names. |
