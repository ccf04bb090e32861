# H2: a few seconds of stale DNS pinned peer calls to the wrong node

**Found by** a model tester of the documented contracts.

**How it showed.** Nodes restarted on each other's IP addresses while DNS was 5 s out of date. A minute later every node was ready,
and 63 of 90 writes failed.

**Cause.** Connections were cached by address, and named no recipient when they opened. The wrong node accepted the connection and
refused each call, so nothing resolved the name again. The same held for the gRPC connection of snapshots and neighbor hints, and for
the calls of discovery, which name only an address.

**Fix.** The connection for unary calls belongs to a node ID, and names it in the hello, as the Raft stream always did. Each streaming
call and each call by address opens its own connection. That removed the cache of gRPC connections.

**Test.** `TestNameIsResolvedAgainAfterItLedToAnotherNode` failed for all three kinds of call.

**Cost.** One TCP and TLS handshake for each snapshot attempt, hint stream and discovery call; not measured. The protocol is unchanged.
