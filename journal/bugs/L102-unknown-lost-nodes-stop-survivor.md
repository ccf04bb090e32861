# L102: lost nodes that an older disk does not know make the survivor set its data aside

**Found by** a model tester of the fixes of [L78](L78-restarted-copy-retires-originals.md) and [K12](K12-mixed-files-and-only-voters.md). 0.4.0 has it too.

**How it showed.** n0 was copied, and n1 and n2 later got new disks, one at a time. n0 was recovered from the copy at its own address, without n1 and n2, and got two replacements elsewhere.
The lost nodes returned while n0 restarted. n0 set its data aside. In some runs it joined them, and returned 404 for a record that it had acknowledged after the recovery, which the replacements kept.
With a copy that knew the new disks, the lost nodes set their data aside instead. A survivor that is still the only voter exits at every start since commit fa6b46b1.

**Cause.** `recover` bans the IDs that the survivor knows under the given names. The lost nodes have later IDs, so `checkHandshake` accepts their stamp, which the older disk lacks, and fails with `ErrStaleDisk`.
The check of [L31](L31-recover-unknown-members.md) needs them to fetch the recovered metadata first, which they need not do while they have a leader.

**Fix.** A node with recovered metadata inspects a peer that the metadata has never listed, before each Raft stream from or to it (`CheckUnlistedPeer`).
A node that joined later has recovered metadata too. One whose metadata has fewer recoveries is lost, and is banned like the named ones. A peer that does not answer gets no stream.
A survivor at a new address that has no incarnation yet only refuses the stream, because it may be a copy.

**Test.** `TestSurvivorBansLostNodesThatItsMetadataNeverListed` failed in 2 of 3 runs without the fix, since it shows a race. `TestUnlistedPeerIsBannedOnlyIfItMissedARecovery` covers each case.
The tester's script failed in 3 of 3 runs before the fix, and passed 5 of 5 after it.

**Cost.** One call per stream with an unlisted peer, only after a recovery of the metadata. It was not timed.
A copy that is recovered at its original's address now retires originals that it does not know, as it does those that it knows.

**Remainder in 0.5.0.** The disk may also predate an earlier recovery, so that both sides have as many recoveries, or the lost nodes have more. The survivor then still sets its data aside.
`test/knownbugs/scripts/l102_unknown_lost_nodes_stop_survivor.py` showed that in 3 of 3 runs.

Exchange the order of the two recoveries: the copy is recovered and abandoned, the current disk is recovered and repaired, and n0 is later started on the copy by mistake.
No message passes between the two sides in either order, so the disks and messages differ only in wall-clock times, which may be wrong. Here n0 must set its data aside, and a ban would retire the live cluster.

**Fix by [declared identity](../declared-identity.md).** Each recovery has its own incarnation, so the lost nodes cannot show the survivor to be outdated. They stop for it, because both succeed one predecessor.

**Test.** `TestLostNodesStopForARecoveryOfADiskFromBeforeTheirOwn`.
