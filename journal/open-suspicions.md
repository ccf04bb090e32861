# Recorded and suspected faults without a test

Model testers collected these from the documents, the journal and the code of 0.4.0. They have no script.
*Stated* means that a document or a journal entry admits it.

| id | fault | evidence |
|---|---|---|
| K5 | A split while any node runs 0.3.0 can leave the child's records on one disk, or the child without a leader. [An attempt at a fix](bug-K5-split-beside-an-old-node.md) was withdrawn. | stated |
| K12 | Files from different times are not detected if only 0.3.0 wrote them, or if a stamp is over 1,024 starts old. The only voter after a recovery is set aside if it also loses all its metadata. | stated |
| K13 | `recover` refuses survivors that missed a split. [Its other part](bug-K13-lost-majority-returns-alone.md) has a script. | stated |
| K16 | A discarded 60-node run reported stale versions. The driver was blamed, without proof. It did not repeat on 15 to 20 nodes. | observed once |
| K28 | Two destinations of a repair vanished in a run with 20,000,000 records per node. Memory exhaustion is not excluded: see B8 and H3. | observed once |
| K35 | An append that is slower than the election timeout costs an election, which discards it, so a large entry may never commit. | seen in tests |
| K39 | A flood of connections or calls makes other clients' reads fail. | stated; [observed](bug-K42-memory-without-a-budget.md) for calls |
| K40 | The goal is every change in all of a shard's indexes within 5 s. A slow replica's index lags without limit and may never catch up, while it refuses queries. | stated |
| K41 | A 3x burst makes reads fail: 0.7% in 1 of 15 runs, and 2.8% of searches and 4.1% of sorted queries on 58 machines. | stated |
| K42 | A scan above its whole budget runs alone, and may exceed the memory limit. [Other parts](bug-K42-memory-without-a-budget.md) have an outcome. | suspected |
