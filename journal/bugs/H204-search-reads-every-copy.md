# H204: a search near a stock photo read every copy

**Found by** a model tester of search.

**How it showed.** 10,000 of 100,000 listings had one embedding. A search near it took 1.4 s instead of 12 ms with 16 clients, and up to 3% of all reads failed.

**Cause.** Since [W23](W23-ties-hide-rare-components.md), a search whose result ends in a tie reads every tied record, because equal codes do not prove equal embeddings.

**Fix.** A node returns at most `copy_limit` rows that it knows to have one embedding, and marks them. The coordinator asks for more only if the result is not full,
or if the lowest distance that it has read among them is below that of the last result. That covers deleted and edited copies, later pages and groups.

| how a node knows | why |
|---|---|
| A 128-bit hash in each slot, as its identity: not built | 16 bytes a record are 5% of the capacity at 64 dimensions. Checkpoints of 0.5.0 have no hashes, so their rows would stay slow, and no node could save any before finalization. Embeddings that differ by less than a step would fill the graph with equal codes. |
| A hash only for shared slots, computed at each write: not built | It has the same problem with checkpoints. |
| **A cache that searches fill from the base store** | It changes no format and adds nothing to a write. When a response has a tie, the node reads the slot's records once and hashes their embeddings. The set lists only the rows that are not copies. An edit puts its row on that list again. |

The cells needed a change too, since 200,000 copies fill hundreds of them.

| a scan skips | whole codes, with a tenth of the 1-bit codes, near the copies and elsewhere |
|---|---|
| the cells that hold only copies | 23,000 and 3,100. **Wrong guess:** that most are pure. A few neighbors choose each of them. |
| **a prefix of each cell, which has one code** | 4,300 and 3,100 |

**A mistake of the first version.** A node estimates its error margin from its last candidates. With the copies omitted, those were other rows, whose codes were far finer.
On five nodes, the coordinator then stopped among the ties, and W23's near duplicates had a recall of 0.1. The margin now covers the copies too.

**Test.** `TestSearchFindsNearDuplicatesAmongCopies`, `TestSearchesAmongCopiesAreNotRefused`, `TestSearchAmongCopiesDoesTheWorkOfAPlainOne`, `TestRowsWithTheCodeOfCopiesAreNotOmitted` and
`TestSearchAsksForOmittedCopiesOnlyIfItNeedsThem`.

**Cost.** Median ms of a search by HTTP from one client, on one node with 200,000 copies among 400,000 x 64, on 8 busy cores of an AMD EPYC. Each cell has two runs.

| copies | elsewhere | near the copies | elsewhere, 10% match | near the copies, 10% match |
|---|---|---|---|---|
| equal | 1.1, 1.4 | 0.8, 1.2; the first took 430 | 1.4, 1.5 | 1.1, 1.6 |
| with noise of 0.1 | 1.1, 0.9 | 15, 16 | 1.3, 1.5 | 6.8, 7.4 |
| with noise of 0.02 | 0.9, 1.0 | 29, 25 | 2.5, 1.9 | 9.3, 8.9 |
| with noise of 0.002 | 1.0, 1.0 | 75, 74 | 1.5, 1.8 | 15, 11 |
| with noise of 0.000001 | 1.1, 0.9 | 145, 150 | 1.5, 1.2 | 17, 19 |

**What remains.** Nearly equal copies have distinct codes, and a search examines them all. Their order depends on isotropic noise, which neither the graph
nor the cells can index. Only a tolerance on the distance would be as fast as a plain search, and it is the wrong answer of [W50](W50-distant-query-loses-recall.md).
An exact search still reads every copy.

[4-bit codes](../anchored-codes.md) give such a group an anchor of its own, which resolves it. That did not make a search cheaper. With 200,000 copies among 400,000 x 768, the index took these CPU ms:

| noise | int8: elsewhere, near the copies | 4 bits |
|---|---|---|
| 0.1 | 0.20, 12 | 0.22, 17 |
| 0.002 | 0.22, 126 | 0.27, 123 |

The target of three times a plain search is below the roofline: the 1-bit heads of 200,000 rows alone take 1.2 ms, at 6 ns each.
[near-copies.md](../near-copies.md) has the later attempts. Those 4-bit figures probably come from an index that had kept int8 codes, as such data makes it do.
