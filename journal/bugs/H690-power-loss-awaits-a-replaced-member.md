# H690: after a power loss, every cluster with a replaced member waited for `resume`

**Found by** a review of the fix for [W441](W441-lost-nodes-confirm-each-other.md), which recorded it as a cost.

**How it showed.** One of nine nodes was dead, and its replicas had been re-created. After a reboot of the other eight, nothing was served. Release 0.6.0 served.

**Cause.** The voters awaited every replaced member, because a recovery may have continued from its disk.

**When the wait is needed.** A recovery runs without the lost nodes, so their disks and messages are the same whether or not a silent member has been recovered.
Nothing that they commit about its absence changes that, since the survivor has not seen it. If the silent members' disks suffice for a recovery, the voters must therefore wait,
or give up the promise that lost nodes serve nothing after a reboot. One dead member of three nodes and a spare is such a case.

**Fix.** `recover` refuses to run unless the survivors have a replica of every key, and a survivor passes no handshake of its former incarnation. So the voters continue once the
members that have not answered have less than all keys in sum. With 60 equal nodes and three replicas, that allows 19 silent members.

The sum must count the replicas that have moved away. Each metadata update adds their fraction of the keys to `former_key_fractions`, and each report of a node replaces its entry.
A spare with an entry is now awaited like any other member, which closes that gap of W441. Release 0.6.0 would drop the field, so the wait stays until the upgrade is finalized.

| rejected option | reason |
|---|---|
| Estimate the fraction from the number of nodes | The cluster may have grown since the member failed. |
| Continue after a timeout | Lost nodes would serve deleted records after that time. |

**Tests.** `TestRebootAwaitsNoReplacedMemberThatHadOnlySomeKeys`, `TestLostNodesAwaitASurvivorThatWasASpare` and the seeded `TestStoredKeyFractionsBoundEachDisk`.
On nine processes, the cluster was ready 1.6 s after the reboot with one dead member, and 2.3 s after it with two.

**Cost.** A move can cause one more metadata update, when its source reports the deletion. While a replaced member is silent, a rebooted node opens a stream to every node with replicas.
