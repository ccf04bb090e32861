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

On 26973578 with the fix, all ten `slow-*` profiles pass seeds 1 to 24.

**Cost.** A busy node has 16 more timer wake-ups a second. Their processor time was not measured.

**Test.** `TestThrottledNodeIsSlowAtEveryPhaseOfItsQuota`, which fails if the samples have the period of the ticks. `TestIdleNodeWakesOnlyForItsTicks`.

## Open: stalls near the limit

The profile `slow-short-stalls` stops the leader for 20 ms of every 27. It fails in 4 of 144 seeds (39, 52, 94 and 96), in which the handover takes 10.0 to 12.6 s. Before the fix, 2 of 24 failed.
Its samples are right: the mean wait is 7.4 ms, and the sum of the delays exceeds the peers' by about 1.25 times the limit. So the score needs about 7 s, with a wide spread.
Simulated work takes no time, so no queue forms. [Node processes](../slowness-by-time.md#measurements) were found slow after 1.4 s under such stalls, in one run of an earlier build.

Counting the lateness twice made all of 48 seeds pass, with a handover after 1.3 to 3.0 s. In the unit test of three nodes that stall equally, one was slow or outranked in 52 of 1,800 samples, instead of 49.
That was not kept. It halves the lateness at which any machine becomes slow, and its effect on the leaderships of real, busy machines was not measured.
