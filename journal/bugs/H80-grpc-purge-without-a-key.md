# H80: a stalling node refused every gRPC purge without a key

**Found by** a model developer, as the remainder of [H60](H60-purge-refused-while-node-stalls.md). The fix of L44 caused it, so no release has it.

**How it showed.** A node stopped for 0.6 s in every 1.6 s. A generated stub's `CreatePurge` got `UNAVAILABLE` in 60 s of retries.

**Cause.** Only a key or a new connection shows that a retry was sent after the pause, and a stub has neither.

**Fix.** After such a refusal the node sends an HTTP/2 `GOAWAY`. The client finishes its other calls, and opens a connection for the retry.
grpc-go has no such call for one connection, so the node writes the frame itself, after a write that ends at a frame boundary.

**Test.** `TestPurgeIsRetriedAtANodeThatStallsRepeatedly`, which also keeps a stream open on that connection.
`TestGoAwayNeverDividesAFrameOfALargeResponse` checks the boundary with and without TLS, so it fails if grpc-go changes how it flushes.

**Cost.** For 2 s after a pause, an administrative gRPC call without a key that is `UNAVAILABLE` makes its client reconnect.
