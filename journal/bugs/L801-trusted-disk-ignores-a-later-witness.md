# L801: `--trust-disk` lost writes beside a running witness that had joined later

**Found by** the author of the fix of [L693](L693-resume-ignores-a-later-witness.md).

**How it showed.** n1 and n2 were restored from before n4's join, and rebooted with `--trust-disk` while n3 was down. After 3 s they served without the later writes, although n4 was running.

**Cause.** Only `resume` asked the unknown nodes for their stamps. It also knew only those that the discovery's sample had reached.

**Fix.** Both waivers take one path, `Host.requestWaiver`. The review first contacts every unknown node that has called. After a refusal, `--trust-disk` logs the witness, and tries again 3 s later.

**Test.** `TestTrustedDiskWaitsBesideAWitnessThatJoinedLater`.

**Cost.** A waiver takes up to 1 s longer if an unknown address does not answer.

## A witness that is down during the waiver

No system can keep the nodes from serving in that case. In run A, n1 and n2 lose power, and nothing happens afterwards. In run B, n4 joins, writes are acknowledged, and n1 and n2 are rolled back.
In both, they then reboot while n3 and n4 send nothing, and get `resume --without n3`. Their disks and all messages are equal, and neither disk names n4. The command exists so that they serve in A, so they serve in B.
Without the command or the flag they wait in both runs, which is the default.

## A witness that returns after the waiver

Release 0.6.0 stopped the resumed nodes then. The fix of [H444](H444-later-node-breaks-rollback.md) had made them ignore n4, which detached and advised its own `reset`.
This was first left open, because each history may have writes that the other lacks. But that is a reason to stop and let the operator choose.

**Cause.** Ignoring an unknown node is right only if all voters have confirmed each other, which is what a rollback of the whole cluster means. A node forgot that it had skipped one.

**Fix.** A waiver is noted in `--run-dir`, so it lasts as long as the local stamp that it has produced. The witness calls `CompareStamp` on the members before it detaches, and every 3 s without a leader.
A recipient with a waiver stores the witness in `outdated`, restarts without its local stamp, and refuses `resume` while the witness runs. It keeps its data. A witness of 0.6.0 has the same effect through its Raft stream.

| rejected option | reason |
|---|---|
| Count unknown nodes in the handshake after a waiver, and nothing else | The witness detaches within milliseconds of its start, which races with the handshake. A failed handshake also sets the writes since the waiver aside. |
| Compare only stamps | A follower has stamps only of its leaders. So undone metadata counts too. |
| Store the waiver in the data directory | A copy would inherit it, and a later node would then stop a deliberate rollback to that copy. |
| Store nothing, and stop whenever a voter is silent | After a deliberate rollback, one failed node and one forgotten later node would stop the cluster. |

A fork, a recovered cluster and another cluster have other incarnations, so the transport refuses their calls. A copy at a new address dials nobody, and a damaged node sets its data aside before it calls.
A cluster that was never rolled back has every stamp and every committed update.

**Tests.** `TestLaterWitnessStopsNodesThatRunOnAWaiver` replaces the script. `TestRollbackOfTheClusterEndsAnEarlierWaiver` covers the end of a waiver.

**Cost.** A later node that was not reset stops a deliberately rolled-back cluster while a [waived voter](H1181-waiver-outlasts-its-witness.md) is absent, until an operator resumes it. An undone node detaches up to 1 s later if a member is paused, and only once it reaches the leader directly.

**What no rule covers.** A start without a waiver ignores the witness: one that all current voters have confirmed, or one from a snapshot with `--run-dir`. Its disk, its run directory and its peers' answers
equal those after a deliberate rollback of all nodes, beside which the same witness must change nothing.
