# W900: during an upgrade, one purge or update started two jobs

**Found by** a model tester. No release had the bug.

**How it showed.** A node still ran 0.6.0, and the response to `CreatePurge` or `CreateUpdate` was lost. The Go client, the command or the Python client retried, and two jobs ran.
`purge --wait` reported only the second job's count, and a cancellation would have left the first one running.

**Cause.** The fix of [L523](L523-delayed-purge-starts-after-its-retry.md) deleted the clients' policy of at-most-once calls. But a node of 0.6.0 neither records nor looks up the key of these requests.

**Fix.** That policy is back. A client leaves it only if, before the first attempt, a response to `GetRoutes` had the header `Lagbound-Idempotent-Jobs`, which nodes send once the upgrade is finalized.
That is final for a cluster, so the client remembers it. Until then, it calls `GetRoutes` before each job.

| rejected | why |
|---|---|
| The header on the response to the retry | The first attempt may have run on 0.6.0 just before the finalization. |
| The header on the refusal that reports a node's clock | A new client whose first endpoint is paused, or whose first response is lost, would learn nothing, and could not fail over. |
| `cluster_version` in `Status` | A status is expensive, and is refused in an overload. |

**Cost.** A client's first job takes one more request. Behind a proxy that refuses `GetRoutes`, an unknown outcome is reported, as in 0.6.0.

**Tests.** The shared retry scenarios with the policy `at_most_once`, in both clients, `TestCreatePurgeOutlastsAShortPauseOfItsEndpoint`, and `TestIdempotentJobsAreAnnouncedOnlyAfterTheFinalization`.
