# L102: lost nodes that an older disk does not know make the survivor set its data aside

**Found by** a model tester of the fixes of [L78](bug-L78-restarted-copy-retires-originals.md) and [K12](bug-K12-mixed-files-and-only-voters.md). 0.4.0 has it too.

**How it showed.** n0 was copied, and n1 and n2 later got new disks, one at a time. n0 was recovered from the copy at its own address, without n1 and n2, and got two replacements elsewhere.
The lost nodes returned while n0 restarted. n0 set its data aside. In some runs it joined them, and returned 404 for a record that it had acknowledged after the recovery, which the replacements kept.
With a copy that knew the new disks, the lost nodes set their data aside instead. A survivor that is still the only voter exits at every start since commit fa6b46b1.

**Cause.** `recover` bans the IDs that the survivor knows under the given names. The lost nodes have later IDs, so `checkHandshake` accepts their stamp, which the older disk lacks, and fails with `ErrStaleDisk`.
The check of [L31](bug-L31-recover-unknown-members.md) needs them to fetch the recovered metadata first, which they need not do while they have a leader.

**Test.** `test/knownbugs/scripts/l102_unknown_lost_nodes_stop_survivor.py`. It shows a race.
