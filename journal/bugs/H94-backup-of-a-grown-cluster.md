# H94: the backup of a full cluster that had grown did not fit in an identical one

**Found by** a model tester of the operator's tools.

**How it showed.** Three nodes grew to seven with 12 shards, and were filled until every shard refused creates. The restore into seven new nodes stopped at 94 to 97%.

**Cause.** One node holds six shards, and the others five. Its shards refuse creates first, and stay about 17% smaller. The target gave its own busiest node other hash ranges.

**Fix.** While `restore` verifies the backup, it counts the records in 1,024 hash ranges, and sends the counts with `Init`. After the usual placement, `exchangeTargets`
swaps the nodes of equal shards while that relieves the fullest node. No node's share of the key space changes, so balancing does not undo it. Backups of every release benefit.

Full clusters that grew from three nodes to 4, 5, 7, 8 and 10 each restored, in one run each. The last had unequal ranges.
The search is greedy and the target's ranges are equal, so it is not proven to fit every layout.

**Tests.** `TestRestorePlacesUnevenShardsByTheirRecords` fails without the fix. `TestInitPlacesUnevenShardsByTheirExpectedRecords` has the tester's counts in 50 orders.

**Cost.** `Init` has a new field. A node of an earlier release [refuses it](R60-init-fields-ignored.md), and then places shards as before.

## A target that exists before the restore

The fix above acted only on a new cluster, so the restore still failed after `init`. Moves near the end of the load cannot replace it: the other nodes had room for less than one shard,
so they would need splits, which are permanent.

**Fix.** `restore` sends the same `Init` to an existing cluster. If every node answers and none has a record, `Init` now exchanges the targets of the empty shards, and waits up to 20 s for the moves.
Later moves overlap the start of the load. A backup of fewer than 1,000 records per node moves nothing. The script of the bug then passed in 3 of 3 runs.

**Rejected.** In `BeginRestore`, the exchange would need a new field, which 0.6.0 refuses. A move is safe with any content, so it needs no reservation either.

**Test.** The second case of `TestRestorePlacesUnevenShardsByTheirRecords`.

**Cost.** That test's restore took 1.4 s instead of 0.6 s (one run). While a node is down, the refusal of a restore comes up to 20 s later.
