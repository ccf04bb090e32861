# R449: with five replicas, a node that rebooted during a copy waited for a down node

**Status:** fixed. **Found by** a model tester.

**Symptom.** One of five nodes was down, and another was replaced. It rebooted while it received its replica, and then waited for the down node, although three others served. The repair stopped.

**Cause.** A rebooted node accepts no new replica until the voters of each group that lists it have stored its epoch, since its disk may be a copy from before it had that replica. Only an existing replica could be confirmed by a majority instead.

**Fix.** `confirmWithMajority` serves both cases: the group's leader commits an empty entry without the node, and a majority of the voters that the leader names stores the epoch. This also covers a new node, a spare
and the destination of a move, with three replicas too. It does not apply to a node that has met a successor, which needs all voters.

**Why it is safe.** A forgotten append precedes the empty entry, and a candidate that holds a forgotten vote lacks that entry. The entry is on a majority without the node, so each later election needs a voter that has it, and the absent replica needs no floor.
A replica that arrives before the confirmation has ended is confirmed like any other. A voter now counts toward the majority that stores the epoch only if it has its own replica, because it might otherwise be such a copy itself.

**Tests.** `TestMajorityConfirmsANodeWithoutAReplicaByCommittingANewEntry` requires a wait while three voters answer and cannot commit, and the copy afterwards. It fails without the fix, and with a majority that commits no entry.
`TestMajorityConfirmsNoNodeWithoutAReplicaThatRequiresAllVoters` covers the exception.
