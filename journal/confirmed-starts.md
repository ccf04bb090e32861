# Confirming every start

## Problem

Release 0.5.0 made a node wait for its peers only if it [recognized its directory as a copy](restored-disks.md), by inodes, file times, blocks beyond
the end of a file, and device IDs. That failed in both directions. A volume that was rolled back in place voted, and acknowledged writes were lost
([L25](bugs/L25-volume-snapshot-votes.md)). A `chown` or `chmod` stopped shards ([H18](bugs/H18-chown-after-crash.md), [H151](bugs/H151-chmod-before-upgrade.md)).

No better test of the disk exists. Let n0 be silent, and n1 restart. Either n1 is intact, or it acknowledged writes with n0 and was rolled back.
Its disk and n2 are identical in both runs, so only state outside the disk can tell them apart.

## Options

The model had three Raft nodes, one copied disk, two machines, two writes, two terms and unlimited restarts.

| option | result |
|---|---|
| Trust every start that is not recognized as a copy | Loses a write in 10 steps. |
| Every start needs all peers | Safe in 1,492,045 states. But any crash while a node is down needs an operator. |
| A token from the previous process, written at its exit | Rejected by reasoning: a crash writes none. |
| A fourth replica | Rejected for its cost: a third more memory and disk. |
| **A stamp in memory after each sync, or else all peers** | Safe in 5,528,923 states, and in 43,705,388 with three terms. Chosen. |

[Architecture](../docs/internals/failures.md#confirming-a-start) describes the result. Its cost is a wait when a machine reboots while another voter is down.

## Wrong guesses

- **A stamp that the log merely contains.** The first draft accepted it. The model lost a write in 13 steps, by way of a second machine. The epochs must be equal.
- **The vote floor of 0.5.0 expired after 3 s,** and peers stored a new epoch lazily. In the model each loses a write, in 14 and 13 steps.
  With either mistake planted, the simulation of real nodes commits two different entries at one index.
- **The answers of a confirmed majority** were meant to replace those of all voters. With five voters they do not suffice: a silent leader can hold
  a forgotten acknowledgment, and complete its quorum later through a delayed append. A silent candidate can do the same with a forgotten vote.
  Raising the majority's term would end both, but costs an election, and terms that replicas skip to have no bound. The majority now commits an empty entry instead.
  That also covers membership changes which the old disk has missed. This came from reasoning; no run has shown the loss.
- **A floor from each peer's first answer.** One peer can answer, then receive an entry that the leader commits with a forgotten acknowledgment, and the leader can crash
  before its own sync. So the floors are read in a second round, after all first answers. This too came from reasoning.
- **Every peer's last entry is a floor.** A simulation seed deadlocked: the longest log was on a demoted replica, which can never lead. Removed, fenced and demoted replicas now give
  no floor. A demoted one still does if fewer than three voters remain, since it may then be the only other holder of a committed entry. That deadlocked if the leader lost power before it synced an entry that the demoted replica had stored.
  Dropping the floor would lose a write, since a voter that was rolled back leaves the same disks. A leader that syncs before it sends to a demoted replica would not end the wait after a real rollback.
  So a replica without a leader now copies the learner's entries, if its own log becomes more recent by them. That is safe for the reason that a vote is: a more recent log has every entry of this one that is, or can become, committed.
  `TestVotersCopyTheVoteFloorOfADemotedReplica` replaces `TestVoteFloorOfADemotedReplicaHoldsUntilItsWaiver`. It has the same disks, and requires the entry that the waiver lost.
  A replica below its floor still sends pre-votes and only ignores the grants: a diverged or newly promoted replica needs them to start its own campaign.
- **A local stamp during the upgrade.** Release 0.5.0 does not update it. So: upgrade, copy the disk, return to 0.5.0, acknowledge writes, restore the copy, and upgrade again.
  The stamp matches, where 0.5.0 would have recognized the copy. Only a file's identity could show that 0.5.0 had run, so no stamp is written before finalization,
  and every start needs all peers. With peers that store epochs lazily, that is safe in 2,582,300 states of the model.
- **Keeping 0.5.0's origin marker valid** would have kept all of its detection code. Its `unconfirmed` marker is kept instead, so that it awaits all voters after any rollback.
- **The incarnation in the stamp's name.** It changes while a node runs, and a drill's copy on the same machine would still share its original's stamp until the fork.
  The name has the peer address instead, and a new incarnation advances the log's stamp.
- **A `hostPath` in the Kubernetes manifest** outlasts a pod, but the `restricted` Pod Security Standard forbids it. The manifest has an `emptyDir` in memory.

## Measurements

These are the seconds from the start to a successful write in every shard, after all three nodes were killed. The runs alternated, on four cores of a shared AMD EPYC.

| nodes that return | 0.5.0 | with local stamps | without, as after a reboot |
|---|---|---|---|
| 3 | 0.09, 0.08, 0.16 | 0.08, 0.09, 0.21 | 0.20, 0.21, 0.20 |
| 2 | 1.35, 1.40, 1.33 | 1.39, 1.35, 1.30 | waits |

Writing the stamp to tmpfs takes 1.2 to 1.3 µs per sync (`BenchmarkRecordSync`). Its effect on the rate of changes was not measured.
The simulation passed its seeds 1 to 600, and 1 to 640 again after the [review](review-of-replaced-tests.md#follow-up).

## Planted mistakes

`test/simulation/hazards_test.go` lists them. Six are found by the simulation, and the others by one named test each.
A stamp that is written after sending survived 134 seeds, so it has a test of the Raft log.

| mistake | first failing seed |
|---|---|
| The vote floor expires | 12 |
| Peers store the epoch lazily | 17 |
| The stamp lacks the next epoch during a start | 46 |
| A stamp below the vote floor | 68 |
| A stamp while unconfirmed | 103 |
| A stamp of an earlier epoch matches | 129 |

Any change of the code changes these seeds. After the review, all six were found again within 92 seeds.

## Replaced tests

| old | new | why it is as strict |
|---|---|---|
| The tests of `copycheck`, `wal/copy_test.go`, `TestMarkerIsRenewedBeforeTheFirstWriteToANewSegment` | The tests of `rundir`, `wal/local_stamp_test.go`, `TestVolumeThatIsRolledBackInPlaceWaitsForItsWitness` | The verdict depends on the log's content alone, so one restore stands for every tool. |
| `TestVoteFloorStartsAtTheFirstHandshake`; the case "vote floor", which expected an expiry | `TestVoteFloorNeverExpires`; the same case without an expiry | No leader may be elected at all, long after the former timeout. |
| `TestStartingNodeElectsLongestLogWithoutWitness` | The same, with an unconfirmed start | A matching stamp proves that the log lacks nothing. |
| `TestConfirmedCopyKeepsItsBranchMarkerUntilItHasALeader` | `TestFirstElectionBeginsABranchIfRequired` | The marker is no longer removed before finalization. |
| `TestCopyStopsWaitingForARemovedVoter` | The same, with `RequiresAllVoters` | A majority would otherwise confirm the replica before the removal matters. |
| Deleting `unconfirmed`, in the tests of fencing and of repeated versions | A reboot with `--trust-disk` | The same outdated disk votes, and the assertions are unchanged. |
| An identical copy as an unconfirmed survivor, in the tests of recovery | That copy and a reboot | An identical copy now matches its stamp. |
| `kill-all` and `TestNodeThatMissedTheUpgradeReturns` before finalization | The same, with `resume` | **The promise is narrower:** the majority needs that command. A finalized cluster gets none. |
| The simulation's progress while a node stays down or is emptied | The same, with an operator who resumes or recovers again | **The promise is narrower** for reboots. A new check fails any seed in which a mere restart needs a peer. |
| The scripts of L25, H18 and H151 | The tests that their journal files name | H151's upgrade with a node down now needs `resume`, with or without `chmod`. |
