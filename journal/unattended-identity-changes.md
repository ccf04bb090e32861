# Changes of identity that no operator has asked for

**Problem.** Release 0.6.0 made an operator [declare](declared-identity.md) each move, fork and recovery. Model testers then found ten faults around that rule, which share three causes.

| cause | bugs |
|---|---|
| A node that had set its data aside joined like one that an operator had started empty. | [L440](bugs/L440-damaged-copy-joins-original.md), [L451](bugs/L451-fork-node-joins-original.md), [H452](bugs/H452-replaced-machine-takes-name-back.md) |
| A node forgot what it knew, or believed a node that it did not know. | [L442](bugs/L442-resume-ignores-proof-of-rollback.md), [W441](bugs/W441-lost-nodes-confirm-each-other.md), [R426](bugs/R426-decommission-finalizes-upgrade.md), [H444](bugs/H444-later-node-breaks-rollback.md) |
| A failure that could end had a permanent effect, or stopped the node. | [H448](bugs/H448-read-errors-retire-all-nodes.md), [H443](bugs/H443-retired-directory-loses-its-stamp.md), [H535](bugs/H535-full-run-directory-stops-nodes.md) |

## A node replaces only itself

| option | result |
|---|---|
| Keep the data in place if the node is detached, or if its name has another address | Rejected. It decides from metadata that may be damaged or outdated, and needs one case for each bug. |
| Require the cluster's member of that name to have the node's former ID | Rejected. A disk that is restored from before a replacement has an older ID, and must repair itself. |
| Decide at the join, from the cluster's current metadata | Chosen. Setting data aside harms nobody, and the join is one compare-and-swap. |

`State.CheckRejoin` needs the former incarnation or a successor, and a namesake at the node's own address. `--moved-from` counts only with the former ID, because the flag may stay
after a move, and a replacement may then take the old address. Two machines can advertise one DNS name, so the admitting member also probes the address.
The joiner runs the same check first, because a member of 0.6.0 ignores the new field. Such a member does not probe.

If the retired metadata is unreadable, the address alone decides, and a name that the cluster has never had may join. Otherwise a node that fails before its first join would wait for ever.

`TestNodeThatSetsItsDataAsideReplacesOnlyItself` is the seeded test. It has seven kinds of directory that are not the member's, with and without readable metadata, and always ends with the rightful node's join.

## A proof is stored

The file `outdated` holds a rollback that the local stamp has shown, and each successor that the node has met. A confirmation or a new incarnation deletes it.
It is in the data directory, because a reboot must not remove it. A copy inherits it, which only makes that copy wait. Release 0.6.0 ignores the file, so it needs no feature,
and a start whose local stamp matches deletes it.

A flag `--accept-data-loss` for `resume` was rejected. `recover` already gives up writes explicitly, and also expires the cursors and versions that such a loss undoes.

## An unknown node proves nothing

Ignoring a node equals a partition from it, so it is always safe. The cost is in liveness, and three exceptions keep that: a metadata leader can vouch for the node,
a node that shares a Raft group is known, and a sole survivor trusts everybody. [H444](bugs/H444-later-node-breaks-rollback.md) has the options.

## Defaults that were examined

- **`resume` and `--trust-disk` (EXC-2, U1).** Both now respect a proof. Without one, no system can tell a rebooted disk from one that was rolled back during the reboot:
  the disk and every running peer are the same in both runs, and only the absent voter differs. The default waits, and both overrides are an operator's choice.
  A snapshot with the machine's memory equals a pause for the same reason. `current/unconfirmed` went with the code for 0.5.0.
  With `--replicas 1` a node logs a rollback that its stamp shows, and serves, because restoring its disk is the documented way to return to an earlier state.
- **Automatic finalization (EXC-67).** This was not changed, and a system could change it. Manual finalization was considered, since it would also have removed R426.
  It was rejected because finalization loses no data and changes no answer, while an unfinalized cluster lacks each fix that needs a new format, such as
  [W640](bugs/W640-recover-changes-field-values.md). Every unattended upgrade of 0.6.0's manual would have stayed in that state. [A way back](remaining-defaults.md#exc-67-the-upgrade-finalizes-itself) keeps the later writes.
- **Requests without `Lagbound-Cluster` (EXC-68).** A request that names no cluster has the same bytes whichever cluster its sender means, and the first request of every client is one.
  A node must therefore answer all of them or none. Both clients send the header from their second request on, and tokens or TLS separate clusters for any other. Clients of 0.5.0 are released binaries.
- **A running lost majority (K13).** [The proof](bugs/K13-lost-majority-returns-alone.md) stands. A node used to serve for one more second after it had met a successor, during the delay before each restart.
  That delay is now skipped, which was not timed. The time until the contact remains.
- **Mixed files of 0.3.0 (U7).** Those files have no stamps, so a mix can equal an intact store byte for byte. By reading, two copies that have each started 1,024 times since they parted
  can pass too, if each one's stamp is below the other's oldest counter. That was not tried, and closing it needs a history without a bound.
- **Lower versions after a recovery (U16).** The remaining disks are the same however many versions the lost ones gave out, so no function of them exceeds every lost version in a bounded range.
  A clock could order them, but only while it is right. [Epochs](leadership-epochs.md) keep the versions distinct, and expire the cursors.
- **Leaders without an epoch (U17).** Every release that runs beside 0.7.0 writes epochs from its first entry, so no such leader can arise any more.
