# R1003: the onset of a congested link delays writes more than a stop

**Status:** open. **Found by** a model developer, in [the simulation](../onset-of-slowness.md).

**How it showed.** A proxy limited each connection to a leader to 50 kB/s. The p99 of writes in those 10 s was 3.9 and 5.9 s in two runs, against 1.5 s with that node paused. At 20 kB/s it was 1.9 s, in one run. The simulation had shown at most 2.5 times.

**Cause.** The probes and the handover wait in the link's queue.

**Why it is open.** [Two options](../onset-of-slowness.md#options-that-were-not-built) were rejected.

**Test.** `r1003_congested_link_delays_writes.py`.
