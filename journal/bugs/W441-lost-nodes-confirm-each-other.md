# W441: lost nodes served again after a reboot and a contact

**Found by** a model tester.

**How it showed.** A spare had taken the replicas of n1, from whose disk the cluster was later recovered. The lost nodes booted, met n1, restarted once, and then served a deleted record.

**Cause.** A lost node awaited only its own voters, and the survivor was no longer one. It also forgot the contact at each reboot.

**Fix.** There are two parts.

- A node [stores each successor](../unattended-identity-changes.md) that it meets, and also awaits that one's survivors. It refuses `resume` while the successor answers. After a `resume`, the next contact stops it again.
- If all voters of a group have rebooted, they await the members that no longer have replicas. So the lost nodes serve nothing even if they cannot reach the survivor.

**What failed.** The second part was first one exchange of identities with those members before the confirmation. That closed only the race with a reachable survivor, and added up to 2 s to every reboot.

**Tests.** `TestLostNodesAwaitASurvivorThatIsNoVoter`, `TestLostNodesAwaitASurvivorThatIsNoMember` and `TestOnlyARebootOfAMajorityAwaitsAReplacedMember`.
`TestResumeUndoesTheStopForARecoveredCopy` ran `resume` beside the running copy. It now requires a refusal there, stops the copy as the manual says, and keeps its assertions.

**Cost.** After a power loss of all nodes, a dead member whose replicas were re-created makes the cluster wait for `resume`, unless it was decommissioned. Release 0.6.0 served then.
[H690](H690-power-loss-awaits-a-replaced-member.md) limits that to the cases in which a recovery is possible.

**What remains.** Only a contact stops nodes that had decommissioned the survivor, because they must then serve without it. Before the finalization, the same holds if the survivor was a spare,
since the metadata does not yet show whether a spare ever had replicas.
