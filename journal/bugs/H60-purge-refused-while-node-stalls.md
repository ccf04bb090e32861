# H60: a node that stalled repeatedly refused every purge of a connected client

**Found by** a model tester of the fix of L44.

**How it showed.** The nodes stopped for 0.55 s in every 1.55 s. Writes succeeded, but Python's `create_purge` failed after 30 s of retries.
With one endpoint, half of the `purge` commands failed too. On a starved core, 1 of 62 HTTP requests without retries was refused.

**Cause.** A purge was refused on any connection that was older than a pause of the last 2 s, and each retry used the same connection.

**Fix.** After such a refusal the node closes an HTTP connection, so the retry has a newer one. Closing a gRPC connection would leave its calls
with unknown outcomes. There the node remembers the refused request's idempotency key. The Go client repeats a purge only after a refusal,
so an attempt with that key was sent after the pause. The dashboard's test now repeats its purge after this refusal.

[H80](H80-grpc-purge-without-a-key.md) covers gRPC clients that send no key.

**Tests.** `TestPurgeIsRetriedAtANodeThatStallsRepeatedly` fails without either part. `TestOnlyTheRetryOfARefusedCallIgnoresEarlierPauses`
shows that another call, and a later pause, are still refused.

**Cost.** For 2 s after a pause, any `UNAVAILABLE` response closes its HTTP connection. A connection keeps up to 256 refused keys.
