# Replicas that skip a split

## A child without a majority

A split's child exists on a node only if that node applies the split entry. A node skips the entry when it installs a
later snapshot of the parent, or is removed from the parent first. A missing replica cannot vote, and only a leader sent
snapshots. With process crashes alone, both followers skipped a split, and the child kept one replica and no leader for ever.
`status` gave no warning, because it counted live nodes. The same deadlock needs only one skip if a second replica then fails.

| option | result |
|---|---|
| Keep the parent's log and members until every voter has the child | Not built. A node that is down would pin the log of all groups, and one that needed a snapshot before the split still skips it. It repairs no cluster that is already stuck. |
| Let a missing replica vote with an empty log | Not built. It needs voting outside the Raft library, and the new leader resigns after 500 ms without a majority, which is before its first snapshot. |
| Put the child into the parent's snapshot | Not built. It changes the format, the sender may lack the child, and it does not cover a removal. |
| Any replica without a leader sends its snapshot to the missing voters | Chosen. It reuses the transfer, which already accepted a deposed leader. |

A snapshot holds only committed state, so its recipient equals a slow follower. The recipient's Raft log keeps the
tombstones of its removed replicas, so a stale sender cannot rebuild a majority of an old membership.

The probe for a missing replica is a resignation with term 0. A pre-vote would not do, because a learner sends none, and
may hold the only replica. A new message kind would make 0.3.0 close the stream. 0.3.0 ignores the probe, so both nodes need the later release.

The first version also probed from a copied directory that no peer had confirmed. The probe carried the copy's stamp, which made the
original directory look stale. `TestUnconfirmedCopyLeavesItsOriginalUsable` found that.

## A child on one disk

A majority acknowledges the split entry, and so holds all of the child's records. A node that lacks the entry is an ordinary lagging
follower, and may delete its upper half. The fault was that a node of that majority could discard the entry unapplied, for a snapshot of the parent or at its
removal. A parent of the leader and the lagging node can cause both. Losing the leader's disk then **lost 94 of 200 acknowledged records**, with two of three disks intact.

| option | result |
|---|---|
| Accept a narrower snapshot only after every child | Not built. The replicas of a node must not overlap, so it needs an atomic install of several shards, from several senders. |
| Log a split only when no member can skip it | Not built. A member can fail after the check, and a repair splits shards while one is down. |
| Keep the log until every member has the split | Not built, for the reasons above. |
| Refuse a snapshot while the log has any unapplied split | Not built. The entry may have been overwritten, and the group may need that replica. |
| A snapshot names the index and term of its splits | Chosen. A recipient whose log has one knows that it is committed. It refuses the snapshot, applies the split and accepts the next, which costs one transfer. |
| A removed replica keeps its data until the child has a majority | Not built. Nobody would tell it that its entry is committed. |
| The parent changes no member until the child has committed an entry | Chosen. The metadata records that. A leader whose range differs from its copy of the metadata waits too. |

`TestUnappliedSplitSurvivesASnapshotOfTheParent` and `TestUnappliedSplitSurvivesTheRepairOfTheParent` each failed before the fix.
The simulation checks the invariant too, but 260 seeds without either half of the fix did not reach it, so only these tests guard it.
Release 0.3.0 records no split entries, so only the splits after an upgrade are protected.

## Transfers to a failed node

The simulation found a shard without a working majority for over a minute, with two of its three nodes running. Two transfers of children
to the third node held both of the leader's slots while they tried to resume, and the second node needed a snapshot.

| option | result |
|---|---|
| Do not count interrupted transfers | Not built. Each holds buffers and an open snapshot, whose number would have no limit. |
| An interrupted transfer ends after 3 s while another waits for a slot | Chosen. In that run the next snapshot began 14 s after the failure, most of which were connection timeouts. |

## A split that excludes a node

The child's members were read before the proposal, so a learner that was added in between applied a split without being in the child.
Its commit deleted the upper half, and only then narrowed the replica's range. A read between the two steps reported existing records as absent.

- The range now narrows before the commit, as it did for a snapshot. A store view is older than the check of ownership that follows it.
- A leader now logs a split only if the child's members are the parent's at that index. An excluded node could otherwise send
  snapshots of the parent, which delete the upper half at their recipients, while it has no child to send. Deciding this during apply
  would make releases apply one entry differently. The exclusion itself stays, for entries that 0.3.0 has logged.

`TestAnswersAreCompleteWhileARangeChangesOwner` sends seven kinds of request around each commit. Without the first fix, only
key reads fail it. Scans check the index's epoch afterwards, and feeds and backups take the range and the records from one view.
