# R1050: the return of a leadership gave refused writes an unknown outcome

**Found by** a model developer, in the search for the cause of U74 and U92.

**How it showed.** Three nodes with syncs of 100 ms restarted in turn, while the other two got 50 batches a second with a wrong `if_version`.
When a leadership returned to its preferred node, writes ended with `OUTCOME_UNKNOWN` instead of `VERSION_CONFLICT`. P1 allows that outcome, but no fault had caused it.

| node processes, in three alternated pairs of runs on five busy cores of an AMD EPYC VM | unknown outcomes among 7,200 |
|---|---|
| before | 242, 203, 211 |
| after | 0, 11, 0 |

The logs of the run with 11 were not kept, so their cause is not known.

**Cause.** A coordinator canceled a call with an idempotency key once it had run for 200 ms and any of its shards had another leader.
The former leader was healthy, and was about to answer. The retry of an applied write finds its saved result, so only refused writes showed the cancellation.

**Fix.** A change to the shard's preferred leader ends no call, unless the former leader has failed a probe or is slow.
A failover normally leads away from the preferred leader, so it ends calls as before.

| option | verdict |
|---|---|
| Wait 1 s for every former leader, as calls without a key do | It adds up to 1 s to the writes in progress at each failover. |
| Wait while the former leader answers probes | A leader with a hung disk answers them. |
| Keep the first call running beside its retry | It costs no time, but needs a goroutine for each slow call, also in the combiner. Not tried. |

**Test.** `TestHandoverGivesNoWriteAnUnknownOutcome`, in simulated time. Without the fix, 10 of 10 seeds fail. With it, 120 of 120 pass.
It also fails if a group changes its leader more than twice in a restart.

**Cost.** If a leader that is not the preferred one fails, and the preferred one succeeds it, the calls in progress wait for a failed probe, which takes about 1 s.
If that leader still answers probes and has not reported itself slow, they wait for its result, or for their timeout of 5 s.
The simulated p99 of writes after a power loss, and in five profiles of a slow leader, is identical before and after the fix in each of three seeds.

**What remains.** The handover of a node that shuts down or is slow still ends such calls, because a coordinator cannot tell it from a failover.
So does the Go client's hedge after 750 ms. Neither breaks a promise.
