# H1220: a leader under a processor quota kept its leaderships for 13 s

**Found by** the simulation's profile `slow-quota`, in seeds 1 and 26 of 48 at f04775a4. It was not reproduced on node processes.

**How it showed.** A leader that was stopped for 80 ms of every 100 handed over after 13.1 and 14.6 s. Until then, writes had a p99 of 93 ms, against 17 ms with the node stopped.
c43bb8c3 changed the schedule, which hid the failure in those seeds.

**Cause.** The node measured its wait for a processor by the lateness of its ticks, which are due at multiples of 50 ms of the wall clock. A quota's period of 100 ms, the default of Linux, is two ticks.
So every period gave the same two samples. If the node ran from 82.6 to 102.6 ms, one tick was punctual and the other 32.6 ms late, which gave a mean wait of 16.3 ms instead of 32 ms.
That is about the limit for an excess, so the score barely rose. Probes leave at the punctual tick, so their round trips showed nothing either.

**Fix.** A busy node takes its samples every 61.8 ms, which is 100 ms divided by the golden ratio, so they meet every phase of the period. The ticker's goroutine takes them, and the ticks have not moved.
An idle node still samples at its ticks.

| option, rejected by reasoning | why not |
|---|---|
| Lower the limit for an excess | Ordinary machines would become slow more often, and a stall between two ticks would stay invisible. |
| Sleep for a whole period after a late tick | The samples would follow the end of each stall, and overstate it. A busy node would also lose ticks. |
| Take the samples in another goroutine | After a long stall, the probe could leave before the sample that shows it. |

**Result.** On f04775a4 with the fix, all 48 seeds pass, and the leader hands over after 0.5 to 1.4 s: 1.2 s in seed 1, and 0.9 s in seed 26.
The fix changes the schedules too, so the evidence for the cause is the unit test, and the samples that seed 1 printed.

**Cost.** A busy node has 16 more timer wake-ups a second. Their processor time was not measured.

**Test.** `TestThrottledNodeIsSlowAtEveryPhaseOfItsQuota`, which fails if the samples have the period of the ticks. `TestIdleNodeWakesOnlyForItsTicks`.
