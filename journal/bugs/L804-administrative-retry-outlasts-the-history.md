# L804: the retry of an administrative request applied again after 256 others

**Found by** the author of the fix of [L3 with a key](../remaining-defaults.md#l3-with-a-key-an-attempt-outlasted-the-history).

**How it showed.** An `expiry clear` took effect, and its response was lost. The client's retry followed 256 other requests and an `expiry set`, which it undid. A purge would have started again.

**Cause.** A node refuses an attempt that began before its oldest remembered request. The clients stated only the start of each attempt, but what the history may have dropped is an earlier attempt.

**Fix.** After an unknown outcome, both clients also list the start of the first such attempt in `Lagbound-Call-Start`. The check against the history takes the earliest time on the node's clock.
The limit of 315 s takes any time, as before, so a long call can still be retried, and a node of 0.6.0 accepts the header.

| rejected option | reason |
|---|---|
| Send only the start of the call, as for a write | A `decommission` can last longer than 315 s, and could then never be retried. |
| Keep request IDs by time | Every node gets the whole metadata at each change, and programs create purges at a high rate. |

**Tests.** `TestRetryAfterTheWholeRequestHistoryUndoesNothing` and `test_retry_of_an_administrative_call_names_its_unknown_attempt`.

**Cost.** Such a call ends with `OUTCOME_UNKNOWN` at its timeout. A node counts all remembered requests as learned at its start.
So once the history is full, a node that has restarted since the unknown attempt also refuses the retry, unless that attempt is recorded. The client then tries its other endpoints.
