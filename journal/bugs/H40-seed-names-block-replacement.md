# H40: a replacement refused its invitation if `--join` had a host name of a stopped member

**Found by** a model tester of the fixes. The fix of [H31](H31-empty-seeds-never-join.md) had missed this case.

**Symptom.** After `recover` of both seeds, the first replacement did not join while the other seed was down. Release 0.4.0 admitted it.

**Cause.** A silent seed was compared as text with the IP addresses that the members advertise.

**Fix.** The addresses to which the seed resolves are compared too.

**Test.** `TestReplacementIsInvitedIfJoinHasAStoppedMembersHostName` failed before the fix.

**Cost.** One DNS lookup for each silent seed and invitation. The names that members advertise are not resolved.
