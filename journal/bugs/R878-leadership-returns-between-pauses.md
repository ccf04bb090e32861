# R878: a node that paused for seconds got its leaderships back each time

**Found by** a model developer, in the simulation of a slow machine.

**How it showed.** A leader was stopped for 5 s of every 7. Each of its first three pauses cost an election, so the p99 of writes was still 480 to 540 ms after 10 s in 10 of 12 seeds, against 16 with the node down.

**Cause.** One stall makes no node slow, and a preferred leader that is not slow gets its leaderships back as soon as it has caught up.

**Fix.** While only the number of samples keeps a node from being slow, it sets a flag, and no leadership returns to it. That lasts up to 20 s, and moves nothing away from it. Nodes of 0.6.0 ignore the flag.

**Tests.** `TestLeadershipAvoidsSlowNodes`, and the profile `slow-pauses` of `TestSlowMachineIsNoWorseThanAStoppedOne`.
