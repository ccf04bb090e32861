# R56: a join waited for a hung member that `--join` named by a host name

**Found by** a model tester of [R50](R50-join-ignores-a-slow-cluster.md).

**How it showed.** With one of three members paused, a new node joined after 12.6 s if `--join` had `localhost` in place of the advertised `127.0.0.1`.

**Cause.** The wait for a possible second cluster omits members, but compared their addresses as text.

**Fix.** It resolves both addresses, with the function that invitations use. The join then took 2.3 s with either form, and one that named two clusters was still refused.

**Test.** `TestJoinDoesNotWaitForAHungMembersHostName` failed before the fix.

**Cost.** DNS lookups for a seed that does not answer.
