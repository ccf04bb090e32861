# Recorded and suspected faults without a test

Model testers collected these from the documents, the journal and the code of 0.4.0. They have no script.
*Stated* means that a document or a journal entry admits it.

| id | fault | evidence |
|---|---|---|
| K16 | A discarded 60-node run reported stale versions. The driver was blamed, without proof. It did not repeat on 15 to 20 nodes. | observed once |
| K28 | Two destinations of a repair vanished in a run with 20,000,000 records per node. Memory exhaustion is not excluded: see B8 and H3. | observed once |

## From reading the last changes before 0.6.0

None was reproduced, and none loses data.

- On a full disk, a large HTTP page of frequently written records may be cut off in every retry, because each record is read again while it is sent.
- After a rollback to 0.5.0 and a second upgrade, the reserve files may hold twice the reserve until they are released.

[On 60 machines](sixty-machines.md), the first seconds of several runs had latencies of up to 14 s, with 0.5.0 too. The cause was not found.

## Seen once on later code

- From reading: Python's rate probe takes a proxy's quick error for a fast endpoint.
- A node process of the conformance tests logged nothing and did not listen for 60 s, once, while its parent was repeatedly stopped with a signal.
- Among 12,000 embeddings with very different scales, measuring 6,000 matches takes [up to 20 times as long](weakened-tests.md#the-long-tier) as the plan that the planner rejects.
- While one peer was down and another paused, a healthy node reported its own network as slow, and handed over its leaderships.
- The change feed had no success for 6 s in a run with restored and empty disks.
- With `--lag-bound 2m` under load, a purge without matches took over 150 s.
- From reading: tables of saved results can exhaust a limit on open files as low as 128 ([R129](bugs/R129-saved-results-exhaust-descriptors.md)).
- From reading: on a nearly full node, a change may wait for the rest of a sweep if keywords or a new index lower the capacity by about 7% during it,
  if a row lacks memory that only the sweep frees, or if some replicas serve during a catch-up.

## Leads on slow nodes and power losses

A model tester of 0.7.0 noted these, and did not reproduce them. None loses data.

- Searches with `allow_partial` took about 1 s in the first 11 s after a power loss, with one node absent.
- A start needs about 20 serial syncs, so the peers of a node with syncs of 500 ms wait 11 s for it.
- With 200 shards, only 120 replicas moved in 80 s.
- A node that only waits for a slow snapshot may be marked as too slow.
- A long pause may fill a node's listen backlog. Its peers would then take it for absent, and advise `resume`.

## Limits of fixes

- A join that asks a slow member first waits 9 s.
- `status` lists a node that needs over 500 ms for its report as down. A flood of other requests can take the memory that `status` needs.
- Peer calls below 1 KiB have no memory reservation. Only their number is limited.
- On an ext4 that root has filled, a replay must fit the reserve, and a frame above a reserve file that is being written at that moment waits for space.
- In the simulation's profile `slow-short-stalls`, the slow leader [hands over only after the onset](bugs/H1220-quota-stalls-between-ticks.md#open-stalls-near-the-limit) in 4 of 144 seeds. Any change of the schedule selects other seeds. It was not seen on node processes.
- A stopped leader delays the Go client's writes by 1.2 s, [about twice an election](onset-of-slowness.md).
- A node or client that sheds writes [also sheds the repeats](bugs/R879-repeat-needs-admission.md) of applied ones.
- An unavailable shard [postpones the next scheduled purge](bugs/R880-update-waits-for-every-shard.md).
- A caller that cancels a combined write [cannot withdraw it](bugs/W960-timed-out-part-overwrites-the-next-write.md), so a node may retry it for 3 s. The guarantees allow that. [W1165](bugs/W1165-canceled-part-overwrites-the-next-write.md) is the case of a paused leader.
- The scan of the largest filter [uses memory without a budget](bugs/K42-memory-without-a-budget.md). It stayed below the limit.

## Documents that disagree

These remain of K48, for the documents of 0.4.0 and 0.6.0. [The others](bugs/K48-documents-disagree.md) are resolved.

| id | one statement | what differs | evidence |
|---|---|---|---|
| CON-1, CON-4 | Every index has a change within 5 s, and a lagging replica catches up. | [K40](bugs/K40-slow-replica-lags.md). | its script |
| CON-3 | Deletes work on a full disk. | They get `UNAVAILABLE` while a program that retries without a pause keeps a majority below half of its reserve. | [its script](bugs/K48-disk-limits.md) |
| CON-5 | Indexing slows no writes, and a burst starves no queries. | Admission delays writes, and [R889](bugs/R889-write-burst-gets-reads-refused.md). | its script |
| CON-7 | Answers are right with a damaged minority. | [CON-7](bugs/CON-7-diverged-replica-answers-until-the-comparison.md). | observed |
| CON-18 | A node that returns within `--replace-after` fetches only the missed log. | It needs a snapshot if that log has exceeded its share of memory. | stated |
| CON-20 | Each class of search has a recall of 0.95. | K21. | stated |
| CON-21 | `tombstone_count` reaches 0 within 30 s at a million records. | P5 has no time limit. One node took about 1 s after a purge of all its 1,000,000 records of 2 dimensions. | one run |

## Settled

These were all the entries that could lose data or answer wrongly, apart from K16, for which no history exists, and CON-7, which is a stated limit.

| suspicion | outcome |
|---|---|
| An administrative attempt that a proxy holds through 256 later requests applies again. | The clients now date each attempt, and a node refuses one after 315 s (`TestAdministrativeCallHasAStartThatTheNodeChecks`). [A later check](remaining-defaults.md) covers 256 requests within that time. |
| Import stores a decimal partition as the keyword `0E-8`. | It now rejects those rows (`TestDecimalPartitionInExponentFormIsRejectedAsAKeyword`). |
| Import stores fastparquet's partition value `a/` as `a`, and DuckDB's one-element list `[10  1]` as two keywords. | No reader can tell the first, which has the directory of `a`. The second [is now rejected](bugs/U15-ambiguous-lists.md). |
| CON-8 and CON-11 | They were H17 and L14, which are fixed. |
| A crash hides a promotion. | It was an outage: [H240](bugs/H240-crash-hides-a-promotion.md). |
