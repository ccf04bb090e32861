# Declared identity: `recover`, `fork` and `--moved-from`

## Problem

Release 0.5.0 inferred the operator's intent. A node at a new address had moved or was a copy, and a recovery was real or a drill.
It judged by addresses, `--join` lists, witnessed stamps, which nodes had been silent, and invitations, and the verdict set data aside.
[Both cases can have identical inputs](lost-nodes-and-copies.md), so each fix moved the failure. 14 known issues remained:
originals that lost their data to a copy (L75, L83, L90, L102, H17), lost nodes that kept serving (L59, W42, W43, W45, W87, K13),
nodes that never joined again (H107, H108), and two histories under one ID (H164). A move also changed the cluster's ID, which blocked clients (H33).

## Decision

Only a command changes an identity, and no message from another incarnation moves or deletes data. [Architecture](../docs/internals/failures.md#identity) has the mechanism.
A model of three nodes, one copy, two recoveries and three writes compared the policies:

| policy | states | violations besides the unavoidable one |
|---|---|---|
| 0.5.0, if it takes the peer for a survivor | 18,648 | The last copy of a write is set aside. Lost nodes serve after a reboot. Two histories have one ID. |
| 0.5.0, if it takes the peer for a copy | 37,906 | Lost nodes serve after a reboot, and after a contact. |
| `recover` keeps the ID | 99,492 | Two histories have one ID. |
| A contact keeps the local stamp | 341,996 | Lost nodes serve after a contact and a restart. |
| A sole voter confirms itself | 240,708 | Two histories have one ID. |
| Declared identity | 171,468 | None. |

The unavoidable violation is a lost majority that has had neither a reboot nor a contact.

## Choices that the model left open

| question | options | choice and reason |
|---|---|---|
| How does a node at an unrecorded address wait? | Start no Raft host; check a flag in every peer call; take a random incarnation. | The random incarnation. The transport's one check then isolates the node, also from other copies, and `fork` is the same transition as `recover`. A single replica still elects itself, so the client API checks the state too. |
| How does a repeated command reach survivors in two incarnations? | Anonymous calls; calls in the survivor's own incarnation. | The latter, after an anonymous `Identify`. Each names the incarnation that it replaces, so a delayed request fails. Anonymous callers have three methods, and none installs metadata or an address. |
| When does a repeat reuse the stored ID? | Always; never; conditionally. | Only with the same survivors, because a node that is lost since may have stored the ID. And only if each is confirmed, because a copy from the middle of a command would give two histories one ID. "Never" would add a predecessor for each retry of a client. |
| What do two recoveries of one predecessor do (L102)? | Ignore each other; order them by a clock; both stop. | Both stop once, and a side with all its voters confirms itself again. An unconfirmed side stops nobody, so a rebooted machine from an abandoned recovery costs nothing. |
| How does a client learn of a successor? | List the predecessors in every response; answer only a predecessor's request. | The latter, which costs nothing otherwise. The response repeats the request's ID, because a 0.5.0 client discards any other, even after its write was applied. Such a client therefore stays bound to the predecessor, and can still use lost nodes. |
| Do bans remain? | | Yes. They no longer retire a node, but they make the groups stop waiting for the lost ones, and they end a frame that is in flight. |

## Wrong guesses

- **A survivor's ID exempted a node from stopping.** A sole survivor that moves needs a second recovery. Its former directory has the same ID and a valid local stamp,
  so it would have kept serving after a contact. The exemption now ends when the recovery finishes.
- **An empty node needs only its `--join`.** After a power loss during `init`, a seed that names only itself had no state while another node had, and `TestInitSurvivesPowerLoss` failed.
  Invitations had hidden that. The node now also tries the members of the state that it has voted for.
- **A restart is enough to stop lost nodes.** With four lost voters of five, three confirm the fourth, and each restarts only once. A revoked stamp therefore needs all voters.
- **Any set of copies can be forked.** Copies of running nodes from different moments find each other outdated, and all but the newest would set their data aside.
  `fork` compares the witnessed stamps first, and names the older copies.
- **A node ID identifies retired data.** A fork has the same IDs, so its repair could have pruned an original's `retired-*`. Pruning now needs the same incarnation.

## Size and planted bugs

The estimate was that the product would shrink. The change removed 1,576 lines of product code and added 1,588, with the three commands and their APIs.
Splitting `control/cluster` added 339 more. That package went from 6,061 lines to 2,843, and its `Manager` from 156 methods to 98.

Six bugs were planted: an anonymous caller installs metadata, or an address; an emptied node ignores its former members; a contact keeps the local stamp;
a predecessor's header is refused; and `recover` does not finalize. Tests caught the first five. Automatic finalization hid the last, so its test now postpones that.
All six are in `test/simulation/hazards_test.go`.

The goal of fewer lines for the whole subject was missed. These are the lines of Go in its commits since 0.5.0, without tests and generated code:

| part | added | removed | change |
|---|---|---|---|
| The version gate, reasons of errors, and the end of 0.3.0 and 0.4.0 | 928 | 1,271 | -343 |
| Epochs | 379 | 80 | +299 |
| Confirmed starts | 1,521 | 1,075 | +446 |
| Declared identity | 1,492 | 1,509 | -17 |
| The split of `control/cluster` | 2,383 | 2,044 | +339 |
| Recovery by key range, and K12 | 588 | 111 | +477 |
| Duplicates and dead code | 24 | 58 | -34 |
| All | 7,315 | 6,148 | +1,167 |

`control/cluster`, `replication`, `node` and the packages of stamps and versions had 20,147 lines in 0.5.0, and 20,987 at c8b8c685. `deadcode` finds no unreachable function in them,
and a search for unused names found one method. What remains for 0.5.0 is needed until the next release: branches, the rollback markers, the former handshake, and four peer fields.

## Replaced tests

A lost node had to set its data aside and join again. It must now stop, refuse a read and a write, keep its data, restart only once, and join after `reset`.
The originals of a recovered copy had to keep their data, and now must also have every write after their own voter returns.

| former tests | successor | why it is as strict |
|---|---|---|
| In `test/faults`, `TestRecovery*` and `TestLostNodesKeepTheirDataAfterAnInterruptedRecovery`; the simulation's lost majority | The same, with `reset` after the contact | Seeds, workloads, limits and checks are unchanged. The lost nodes still return on their disks under load. One failpoint is new. |
| `TestRecoverFromALaggingSurvivorRetiresNodesThatReturn`, `TestRecoverRetiresPausedNodes`, `TestRecoverFromAnOldCopyIgnoresLostWitnesses` | The same, with `Stops` for `Retires` | Only the procedure differs. |
| `TestLostNodesSetTheirDataAside*`, `TestPausedLostNodesAcceptTheInvitationOfAMovedSurvivor`, `TestLostNodesJoinA*`, `TestSurvivorBansLostNodesThatItsMetadataNeverListed` | `TestLostNodesStopOnMeetingASuccessor`, `TestLostNodeMeetsItsSuccessorWhicheverSideCalls` | They have each former move, pause, host name, older disk and order of return, though not every combination. Only one side's `--join` names the other. |
| `TestOutdatedLostNodes*`, `TestOutdatedOriginals*` | `TestLostNodesOfThePreviousReleaseChangeNothingAndStopOnceUpgraded` | Weaker in one respect: a node of 0.3.0 or 0.4.0 is no longer stopped, because the only means was to make it set its data aside. One of 0.5.0 [exits](bugs/W42-old-lost-nodes-ignore-moved-survivor.md). |
| `TestOriginal*`, `TestPausedOriginalsKeepTheirDataInASecondRecoveryOfACopy` | `TestForkRunsBesideItsOriginals`, `TestOriginalsKeepTheirWritesOnMeetingARecoveredCopy`, `TestResumeUndoesTheStopForARecoveredCopy` | A drill is now a fork, whose originals must never stop, with both sides in both `--join` lists. The former steps remain, as a mistake that must lose nothing. |
| `TestEmptiedOriginal*`, and the unit tests of invitations | `TestEmptiedOriginalPrefersItsClusterToARecoveredCopy`, `TestEmptiedNodeJoinsItsFormerMembersOnlyInTheirIncarnation`, `TestNewNodeAtAMembersAddressFollowsItsOwnJoin` | Both the survivor and a replacement call the emptied node. |
| `TestCopiedClusterNeverContactsTheOriginal`, `TestRestartedNodeIgnoresACopyOfItsClusterInJoin`, and the unit tests of copies | `TestForkRunsBesideItsOriginals`, `TestForkAndItsOriginIgnoreEachOther` | They check before and after the fork, with one, two and three copies, across restarts and a join. |
| `TestClientFollowsAMoveOfTheWholeCluster`, and the unit tests of moves | `TestClientContinuesAfterAMoveOfTheWholeCluster`, `TestMoveKeepsTheIncarnation` | They add a node that is down. |
| `TestEnteringAnIncarnationIsAtomic` | `TestForkResumesAfterACrashAtAnyFileOperation`, `TestRecoveryResumesIfOnlyOneSurvivorHasEnteredItsIncarnation` | Each crash is also followed by a repeat, which must finish. |
| `TestStaleSoleVoter*`, `TestFormerSoleVoter*` | The same | A disk from an earlier incarnation must stop instead of being set aside. The second test restores the local stamp too, without which the outdated voter could commit nothing. |
