# W1101, W1102 and W1103: lost nodes formed a majority again after a reboot

**Found by** a model tester of the promise that the nodes which `recover` has given up stop serving at their next reboot.

**How it showed.** In each case, lost nodes returned records that the recovered cluster had deleted.

| id | situation | cause |
|---|---|---|
| W1101 | One voter had missed a split. | A witness without a replica of the new shard counted as one that had kept running. |
| W1102 | The survivor was a learner. | Only members with former replicas were awaited, besides the voters. |
| W1103 | Two voters rebooted, and the third only restarted its process. | One confirmed voter ended the wait for the survivor, although it is no majority. |

**Fix.** There is one rule. A rebooted replica joins a majority that has confirmed replicas, which was serving anyway. Otherwise it needs every member that may have a replica
without a vote, unless the silent members lack some key. The count of confirmed replicas is the one that a confirmation by a majority already used.

**Tests.** `TestConfirmedMajorityCountsOnlyConfirmedReplicas`, `TestMemberIsReplacedFromTheMoveOfItsFirstReplica` and `TestOnlyARebootOfAMajorityAwaitsAReplacedMember`.
The last one required that two of three voters serve after their reboot, which is W1103. It now requires that of one voter, and the wait of two and of three. The tester's three scripts pass three times each.

**Cost.** If the silent members may have every key, as one dead node of three beside a spare does, a reboot of two of three voters waits for `resume`. Before an upgrade is finalized, any silent member has that effect.
The voters cannot avoid it, because their disks and messages are the same whether or not that member was recovered. A decommission of the dead node ends the risk.
