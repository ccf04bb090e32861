# W42: lost nodes of an earlier release keep serving after `recover` at a new address

**Found by** a model tester of the fix of [W38](W38-paused-lost-nodes-ignore-survivor.md). A cluster of only 0.4.0 does not have it.

**How it showed.** n0 was upgraded, moved and recovered. n1 and n2 returned on 0.3.0 or 0.4.0, and served a record whose delete n0 had acknowledged, although
each `--join` named all three. They set their data aside if they had been upgraded first. So did those of 0.4.0 if n0 had kept its address.

**Cause.** A recovery counts the lost nodes as upgraded, so the moved survivor begins an [incarnation](L5-recover-on-a-copy.md#fix-incarnations).
It refuses the calls of the former one, and an earlier release neither follows an invitation nor reads metadata with incarnations.

**First attempt.** A lost node of 0.4.0 kept its entry version until its replacement, which delayed the incarnation. The lost nodes then set their data aside.
But so did healthy originals of 0.4.0 whose `--join` named a recovered copy, as in [L66](L66-recovered-copy-retires-original.md): an acknowledged record was absent in 2 of 2 runs,
and in 0 of 2 without the change. An earlier release cannot tell a copy from a survivor, so the change was dropped.

**Fix.** A survivor looks for its [silent nodes](W38-paused-lost-nodes-ignore-survivor.md) at the addresses of its `--join`. For one of an earlier release, it makes the checks
that a current node makes itself: no process remains at a moved member's old address, and the survivor's log has the stamp that the node witnessed, which a Raft handshake returns.
It then sends the node that node's own metadata, one version later and with that node retired. The node sets its data aside, and exits with the advice to upgrade it.

**Tests.** `TestOutdatedLostNodesSetTheirDataAsideForAMovedSurvivor` failed before the fix. `TestOutdatedOriginalsKeepTheirDataIfARecoveredCopyNamesThem` covers both checks. CI runs them with both releases.

**Cost.** A moved survivor inspects up to three addresses of its `--join` each second, unless they are members' recorded addresses. No group commits the metadata that it sends.
A copy that is recovered with unreachable originals in its `--join` counts as their survivor, as in 0.4.0, unless a check fails. Each survivor checks only its own stamp.
A tester showed this with five nodes of 0.4.0 and copies of n0 and n1, of whose originals only n1 had run since. The copy of n0 retired the other three, which current nodes refused.
The known issue L75 includes that case.

**Second fix.** The uncommitted metadata was also valid for the recipient's peers, which could fetch it or be sent it before the recipient stopped. A silent one would then retire without any check,
and any other would store a version that no group has. That was found by reading, and not shown on processes. The metadata now retires only its recipient, and lists no other member,
so other nodes refuse it. `TestOnlyItsRecipientAdoptsARetirementState` fails if it lists them.

**Remainder in 0.5.0.** A lost node of an earlier release still keeps serving if the survivor's `--join` lacked it during `recover`, which the documented procedure excludes.
The survivor cannot tell it from an original that ran through the recovery of a copy, as in [L75](L75-recovered-copy-invites-originals.md).
`w42_old_lost_nodes_ignore_moved_survivor.py` showed that case.

**Attempt in commit fb080b87.** A later `--join` counted if the survivor's directory was not copied. That fixed the remainder, unless only 0.3.0 had used the directory,
which cannot be told from a copy by `cp -r`. [That rule](../lost-nodes-and-copies.md) caused five new bugs, and was undone.

**In 0.6.0.** Releases 0.3.0 and 0.4.0 [can no longer run beside the current one](../version-gate.md).
`TestOldReleaseNeverRunsBesideTheCurrentOne` checks that with both binaries, and fails on 0.5.0. A lost majority that keeps running hears of no recovery, on any release, so the procedure begins by powering it off.

**Fix by [declared identity](../declared-identity.md).** A lost node that is upgraded before it starts stops like any other. One that stays on an earlier release changes nothing in the recovered cluster, whose clients do not use it.

It kept serving other clients, and the belief was that every message which stops 0.5.0 also discards its data. That was wrong.

**Fix for 0.5.0.** These are the means that its binary offers. All but the last were judged by reading it.

| means | verdict |
|---|---|
| Metadata that retires the node, or a stamp that it lacks | It sets its data aside, which is [L75](L75-recovered-copy-invites-originals.md) if a copy was recovered. |
| `BanNodes`, with each lost node named to the others | The first ban makes the banned node's next handshake find its disk outdated, within about 100 ms. |
| Heartbeats of a leader that does not exist, in a higher term | It is safe, but the nodes elect a leader and serve whenever the heartbeats pause for half a second. |
| Stored metadata that decommissions the node, which 0.6.0 would undo | It lasts through restarts. But the node can base an update on that uncommitted version before it exits. |
| `recover` refuses while a lost node last ran 0.5.0 | The cluster could never be recovered. |
| **Metadata of another cluster ID that decommissions the node** | Chosen. 0.5.0 exits for a decommission that it could not store, which was meant for full disks. It cannot store this one, so its disk is unchanged. |

A member of a successor sends it to each address of its `--join` that has such a node, and calls back each one whose handshake it refuses. An anonymous handshake has no address,
so a recovery before the finalization records those of the lost nodes. A node that starts waits one second for its silent members, so it exits before its first election if the survivor has kept its address.
In 10 such starts of both lost nodes, with `--shutdown-delay 5s`, none of 871 reads got the deleted record.
The exit status is 0, which the shipped systemd unit does not restart.

**Cost.** If a copy was recovered by mistake, originals of 0.5.0 that meet it exit at each start until the copy is stopped. They lose nothing. Those of 0.6.0 stop only once.

**Two further fixes.** Both cases had been listed as remaining.

- *Both sides have new addresses, and only the lost nodes' `--join` names the other.* Their first call is anonymous, so the survivor had no address to call back. It now answers that call with an empty message.
  Release 0.5.0 takes that for a node without a cluster, and calls again with its address. The first attempt expected a new handshake for that call, and failed in 3 of 3 runs: the call arrives on the same stream.
- *`recover` ran beside a serving majority of 0.3.0 or 0.4.0.* It polls the named nodes in the current protocol, which refuses those releases, so they looked dead. A node that was upgraded too early sees exactly that.
  The command now also asks in the earlier protocol, at the recorded addresses and those of `--join`, and refuses while a named node answers.

**What remains** is the behavior of released binaries that an operator starts after the recovery, against its procedure. W42 stays a known issue, and `w42_old_lost_nodes_keep_serving.py` shows the first case.

- *It runs 0.5.0, and has had no contact since its start.* No release can prevent that. Take a run in which n1 fails for good, and n2 and n3 restart on 0.5.0 without ever having run 0.6.0.
  That release promises to serve, and does. In a second run, n1 is upgraded and recovered out of their reach. Their binaries, disks and messages are the same in both runs, so they serve in the second too.
  A node that has run 0.6.0 has the `unconfirmed` marker, so its first start on 0.5.0 awaits all voters.
- *It runs 0.5.0 at unrecorded addresses, and believes that it knows the address of every member.* It then only inspects its `--join` anonymously, and reveals its address only to metadata that retires it. This is from reading,
  and needs a further lost node that kept its address, so at least four lost nodes.
- *It runs 0.3.0 or 0.4.0.* Those exit only for metadata that they have stored. They cannot run beside 0.6.0, so this needs an upgrade that stops all nodes, and loses a majority meanwhile.

**Tests.** `TestLostNodesOfThePreviousReleaseExitOnAnyContactAndKeepTheirWrites` has each kind of contact, and then requires the writes that only the stopped nodes had.
`TestLostNodesOfThePreviousReleaseChangeNothingAndStopOnceUpgraded` now pauses the survivor while it checks that the lost nodes refuse its clients, and also requires their exit.
`TestMovedLostNodesOfThePreviousReleaseExitIfOnlyTheirJoinNamesTheSurvivor` and `TestSurvivorOfAnOldReleaseIsRecoveredAfterItsUpgrade` cover the two further fixes.

**In 0.7.0.** The three cases were examined again, and none has a fix. In each, the wrong answer comes from a released binary whose disk and received messages are those of a run without a recovery, or which has no message that stops it and keeps its data.
The only input that a later release controls is whether `recover` runs at all. Refusing it unless the lost nodes have finalized 0.6.0 would turn a possible wrong answer into a certain loss of the cluster.
The fault cannot arise once a cluster has finalized 0.6.0, because the earlier binaries then refuse every data directory.
