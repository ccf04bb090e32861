# W42: lost nodes of an earlier release keep serving after `recover` at a new address (open for 0.5.0)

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

**Open.** It keeps serving other clients, as `w42_old_lost_nodes_keep_serving.py` shows. Every message that stops a member of 0.5.0 also sets its data aside, or removes it for good.
Sending one would bring back [L75](L75-recovered-copy-invites-originals.md), where a recovery of a copy retired its originals, and so would trade a stale answer for a loss.
The case needs a lost majority during the one upgrade from 0.5.0.

**Test.** `TestLostNodesOfThePreviousReleaseChangeNothingAndStopOnceUpgraded`.
