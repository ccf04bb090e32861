# L942 and W943: guards took a slow node for an absent one

**Status:** fixed. **Found by** a model tester.

**How it showed.** In the scenario of [L693](L693-resume-ignores-a-later-witness.md), calls to the later witness took 600 ms. `resume` and `--trust-disk` succeeded, and reads of acknowledged records got 404 (L942).
Lost nodes accepted `resume` while calls to the recovered cluster took 1.2 s, and returned a deleted record (W943).

**Cause.** Each guard asked with a timeout of 0.5 to 2 s, and took any error for "no such node". That is the mistake of [H463](H463-slow-node-blocks-confirmation.md), in the unsafe direction.

**Fix.** A call has three outcomes: an answer, an absent node, and a process that has taken the connection without answering. `transport.IsUnanswered` names the third, which includes a node that is still starting.
A longer timeout alone was rejected for the waivers, because it only moves the limit. Every other probe that guards a command was then checked:

| guard | before | now |
|---|---|---|
| A waiver beside a successor | 2 s, then allowed | 4 s, then refused |
| A waiver beside a later witness | 1 s, then allowed. A failed call also removed the address. | 4 s, then refused. It asks every node that has called. |
| `--trust-disk` beside a known witness | 3 s | 10 s while the witness has a process. The flag exists to end that wait, so it stays bounded. |
| `recover` beside a node with newer metadata | 1 s, if discovery had reached it within 1 s | It first asks the unknown nodes for 4 s, and is refused while such a node has a process. |
| `recover` and `fork` without a node that runs | 0.5 s, or 2 s for an earlier release | 4 s. Lost nodes may be paused, so silence does not refuse it. |
| A join under the name of a live node | four polls of 0.5 s | The same 3 s in all, which one poll may use. A paused node may be replaced. |
| Setting aside the data of a possible sole voter | 1 s | 4 s |
| The search for survivors and successors | 2 s | 4 s |

The deletion of retired data, the finalization and the detachment after a rollback need positive answers, so a slow node only delays them. A start on a moved directory and the choice among seeds already waited for a silent process.

An address that is known only from another node's `--join` refuses no waiver by its silence, since it may be a load balancer or another name of the absent member.

**Cost.** A paused node that joined later, or a paused successor, must be stopped before a waiver. `resume` waits up to 9 s instead of 3 s for a paused recipient, and `recover` up to 4 s for a paused lost node.

**What remains.** A node whose connection takes over 2 s to open counts as absent, like one behind a partition. L801 shows that no rule covers a witness that is down.

**Tests.** `TestResumeIsRefusedBesideAWitnessThatJoinedLater` and `TestResumeUndoesTheStopForARecoveredCopy` now also pause that node. `TestRecoveryRefusesASlowNodeAsLost`, `TestSlowNodeKeepsItsName`
and `TestTrustedDiskWaitsLongerForARunningVoter` cover three further rows. The remaining rows have no test with a slow node.
