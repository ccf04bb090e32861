# Review of the fixes for lost acknowledged data

This is a model review, by a model that wrote none of the fixes. It covers [mixed files](mixed-files.md),
[copied directories](restored-disks.md), [digests](replica-digests.md), [skipped splits](skipped-splits.md),
[`recover`](lost-majority.md) and [failed syncs](failed-syncs.md). The code for copies, digests, missing voters and `recover`
was read. The stamps and the rewrite after a failed sync were judged from their designs and by running reproductions.

## Faults found

| fault | cause | change |
|---|---|---|
| With one voter lost and another on a copied directory, `recover` found "nothing to recover" among three replicas, and did not finish in 45 s among five. | It counted the copy as a voter, but the copy awaits the lost node for ever. | The copy does not count. It is the source if its log is the most recent, and is otherwise removed and added again. |
| `status` did not say that a copy was waiting. | | It warns, and names the awaited nodes. |
| `TestWriteFixture` failed in 2 of 3 runs with "files are from different times". | The refusal was right: the test put an older store beside a newer Raft log. | The test relies on a kill instead, and passed 8 of 8 runs. A flush during its last round now leaves part of that round in the data log. |

For the first, ending the wait for a banned node was rejected by reasoning. An outdated copy would then vote without a
forced entry, so versions could repeat and feed cursors would stay valid across the loss.

## Variants, with node processes

| variant | result |
|---|---|
| Three clusters of 0.3.0 upgraded under writes, from killed and stopped nodes, then 350 kills of one or all nodes, many within 200 ms of a start | All 103,560 records present. No false report of a copy, mixed files, divergence or fencing. |
| An old copy, with its only witness down, restored by `tar`, by `cp -r` over the files, by `mv`, without its marker, as the Raft log alone, and as the store alone | Reads got 503 until the witness returned, and no record was lost. |
| `recover` with a lagging copy, a most recent copy and two copies among three replicas, and a lagging copy among five | Kept as `TestRecoverWithACopyThatAwaitsALostVoter`. |

No power loss or failing device was tried.

`TestReturningWitnessOfARestoredDiskIsFenced` keeps every assertion and its timing. Its one new step overrides the copy check,
which makes the directory equal to a volume snapshot that no node can recognize.

## What remains, from reading

- An unconfirmed copy sends no snapshot, nor does a diverged or disputed replica. But the only replica of a split's child has no
  peer to compare with, so a divergence that was not found before the split is copied.
- `recover` ignores a diverged replica together with its intact log. If the other survivor lags, writes that only this log has are given up.
- A restarted replica without a majority answers that it "has yet to compare its digest", which hides that the shard has no leader.
