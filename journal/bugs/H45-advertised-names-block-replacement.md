# H45: a replacement refused its invitation if a stopped member advertised a host name

**Found by** a model tester of the fixes. The fix of [H40](H40-seed-names-block-replacement.md) had missed this case.

**Symptom.** After `recover` of both seeds, which `--join` listed by IP address, the first replacement did not join. Release 0.4.0 admitted it.

**Cause.** A silent seed was resolved, but the names that the members advertise were not.

**Fix.** Both are resolved.

**Test.** `TestSilentSeedMatchesAMembersResolvedHostName` failed before the fix.

**Cost.** In each invitation, one DNS lookup for each member and each silent seed that matches no advertised address.
