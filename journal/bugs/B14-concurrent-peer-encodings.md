# B14: a large filter was encoded for many peers at once

**Found by** a model tester of the fix of B12.

**How it showed.** Each of ten 128 MiB nodes got one count with a 5.9 MB filter at a time. They peaked at 131 to 155 MiB.

**Cause.** A peer call encodes its request before any budget counts it. When busy peers refused, a coordinator asked several others concurrently, each with its own encoding.

**Fix.** A node encodes one request above 1 MiB at a time, and first collects excess garbage. The case now peaks at 113 to 117 MiB.

**Test.** `TestLargeRequestsAreEncodedOneAtATime`.

**Cost.** Each call computes the size of its request once more. Sending never blocks, so a large request does not wait for a slow peer.
