# H691: a replacement never joined after an interrupted first start

**Found by** seed 41 of the simulation, and then shown on processes.

**How it showed.** The empty replacement of a lost node lost power before it had saved its identity. It then waited for `lagbound reset`. Release 0.6.0 joined.

**Cause.** The next start moves such a `current` to `retired-*`. Since [a node replaces only itself](../unattended-identity-changes.md), any such directory
restricted the join, so the node could take neither a vacancy nor a name with another address.

**Fix.** A retired directory with neither an identity nor a reason for its retirement does not count. Every verdict of damage writes that reason first.

**Test.** `TestReplacementJoinsAfterAnInterruptedFirstStart`.
