# Model review of the earlier reviews' fixes

A model that wrote none of that code fixed what the earlier reviews had left, and read their fixes. A second model read its fixes below, and found no fault.

## Faults fixed

Each test failed before its fix.

| fault | fix | test |
|---|---|---|
| `recover` ignored a diverged survivor with its log, and **lost 100 of 200 acknowledged records**. It also ignored a survivor whose log removed it. | See below. | `TestRecoverKeepsTheLogOfADivergedSurvivor` |
| A survivor whose Raft had stopped, or that was installing a snapshot, reported no replica. **`recover` could continue from an older log**, or refuse after it had begun. | The inspection fails, and the operator repeats it. | `TestRecoveryWaitsForASurvivorWhoseRaftHasStopped` |
| A survivor's log can end in a later term, and yet lack an entry that another knows to be committed. `recover` **preferred it**. This was shown on the plan only, not on a cluster. | Logs are ordered by that entry first. | `TestRecoveryPrefersACommittedEntryToALaterTerm` |
| After the last reserve file, a waiting commit or flush blocked the removal of retired segments. | The removal takes neither mutex, and has its own goroutine. | `TestRetiredSegmentIsRemovedWhileAWriteWaitsForSpace` |
| A 0.3.0 node joined an upgraded cluster, whose entries it cannot apply. | The join is refused, also after a return on an old directory. The metadata leader refuses any update that lowers the version, which no test covers. | `TestUpgradedClusterRefusesOutdatedNodes` |

Only the last option for the first fault was built.

| option | outcome |
|---|---|
| Continue from the diverged replica's records | Gives wrong answers. |
| Force the membership at the diverged replica, which then leads and hands over | Fails if the intact survivor is a learner or an unconfirmed copy. |
| The intact replica copies the entries, and then continues as usual | Chosen. If the log no longer reaches back to it, `recover` refuses until that node is named as lost. |

## Read without finding a fault

| change | what was checked |
|---|---|
| Clock steps in `copycheck` | A tool that restores times leaves a change time above the modification time, and the directory's above each birth time, so neither exemption applies. The copies that they hide are those that [guarantees.md](../docs/reference/guarantees.md#copied-data-directories) lists. |
| The disk limit of `verify` | A full disk while the entries are copied fails only `verify`, because the snapshot keeps the error. A refused snapshot changes no replicated state. |
| Pooled transaction buffers | They return to the pool before the commit, but the batch has copied every value. |
| Dropped repetitions of an acknowledgment | An equal message waits for the same write. |
| The discarded index checkpoint of a diverged replica | A checkpoint in progress is voided under the mutex of its manifest. |
| The bound on the retained log, late log reads, the resume timeout, the refusal of writes during a restore, lower bounds near a center, and the client's last refusal | Their diffs. |
| The benchmark's recall tests | They keep the exact comparison with a full sort, for 32 classes instead of 11, and add a planted defect under load. A class without samples reported a recall of 1, and is now not measured. |

## Left, from reading

- With no byte free, no manifest can be written, so a segment whose retirement is not yet durable stays.
- The only replica of a split's child has no peer to compare its digest with.
- Each start begins up to four segments, and small ones that stay live are never merged.
