# K49: a new node at a member's former address tried to join that member's cluster

**Found by** a model tester of the clients, in 4 of 9 setups of L4.

**How it showed.** A node of a new cluster had the name and the former address of another cluster's member. It asked to join that cluster,
and exited because the name was live. With the member down, the test below showed that it joins, and retires the member.

**Cause.** A cluster invites an empty node at a silent member's address, because a seed that has lost its disk has nobody to join.
The node accepted by name alone, whatever its own `--join` said.

**Fix.** An empty node accepts an invitation only if its `--join` names the inviter, or no node but itself. A member invites nobody at an
address that it knows its owner to have left.

**Test.** `TestNewNodeAtAMembersAddressFollowsItsOwnJoin` failed before the fix.

**Cost.** A replacement whose `--join` names other nodes, all down or empty, waits for one of them, and logs a warning.
