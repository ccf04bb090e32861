# H34: a node whose former peer port served clients never started

**Found by** a model tester of the fixes to the identity of clusters.

**How it showed.** A node restarted with its former peer port as its HTTP port, and waited without end for a paused original.
Release 0.4.0 started.

**Cause.** The fix of [H17](H17-copy-displaces-original.md) waits while a process accepts a probe without answering. The node's own bound
HTTP and gRPC sockets did so, as does any HTTP server that has not yet received a line.

**Fix.** A waiting node closes the connections to all three of its sockets. A probe ends with a line break, in a field that nodes ignore.

**Test.** `TestFormerPeerAddressMayServeClients` and `TestHTTPServerIsNotTakenForAPausedNode` failed before the fix.

**Cost.** None.
