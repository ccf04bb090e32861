# H31: lost nodes whose `--join` named only each other never joined

**Found by** a model tester of the fixes to the identity of clusters.

**How it showed.** Three nodes had `--join db1,db2`. After `recover db1 db2`, both started on empty directories and waited without end.
Release 0.4.0 admitted them.

**Cause.** The fix of [K49](K49-invitation-at-a-reused-address.md) ignored the survivor's invitation, because `--join` named a node other than the invited one.

**Fix.** An empty node also accepts an invitation if each address of its `--join` belongs to a member of the inviter's cluster.
A node that answers at such an address must have that member's name.

**Test.** `TestReplacementsThatJoinOnlyEachOtherAreInvited` failed before the fix.

**Cost.** New nodes that have the names and addresses of stopped members, and list only such addresses, count as their replacements.
