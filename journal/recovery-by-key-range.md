# Planning a recovery by key range

**Problem.** One survivor had missed splits and held every key, and another held some of the resulting shards.
`recover` refused, although together they had all keys ([K13](bugs/K13-recover-after-a-missed-split.md)).

## Options

| option | result |
|---|---|
| Force the parent, and split it through its log, as 0.5.0 did | Until each split, two shards accept writes for the same keys. |
| The same with the range closed, and discard the children that have a survivor | This was the first design, and was not built. The parent itself often has a more recent survivor, and forcing the older replica gives one group two histories. |
| Divide the replica locally, before any force | Chosen. A replica without a leader is already closed, so nothing has to be stored or reopened. |

The node stops the replica, applies its whole log, and replaces it in one commit by the shards for which it is the most recent source.
It deletes its other records. Each new shard lists a lost node as its second voter, so the next inspection finds an ordinary lost majority.
The force then adds the gaps in versions and sequences, and an interrupted command needs no state of its own.

- The older replicas of a group are divided first. Otherwise one could later catch up by the log, and keep the wide range.
- A discarded parent stays in that commit, without itself as a member. The code that destroys removed replicas then deletes its log, also after a crash.
- A child whose only survivor is diverged is still refused. Its log follows the split, so it does not continue the ancestor's records.
- If the parent's group has a live majority, it replaces or removes the outdated replica as soon as that starts, which is before `recover` can use it. This is from reading the code.

## Tests

| before | now | why it is as strict |
|---|---|---|
| `TestRecoveryRepeatsASplitThatTheSurvivorMissed`, with a crash at `split/before-propose` | The same, with crashes at `recover/before-extraction`, `recover/after-extraction` and `recover/after-force` | A recovery proposes no split any more. The seeds, workload and checks are unchanged, and three points of the new procedure replace one. |
| `TestRecoveryRepeatsMissedSplitsFromTheWidestRange`, and one refusal in `TestRecoveryRequiresOneShardForEveryKey` | `TestRecoveryTakesEachKeyRangeFromItsMostRecentSurvivor` | It requires the exact plan. The two refusals were the bug. |

`TestRecoverTakesEachKeyRangeFromItsMostRecentSurvivor` requires, on processes, each record's version from the right survivor.
