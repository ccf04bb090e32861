# B48: concurrent counts take a full node with many shards above its memory limit

**Found by** a model tester of the fix of [B23](bug-B23-index-query-goroutines.md).

**How it showed.** A nearly full 128 MiB node with 128 shards received 20,000 concurrent gRPC counts on 200 connections, while a peer was paused.
It peaked at 125 to 135 MiB, above the limit in 2 of 6 runs on a busy machine. One run without the pause peaked at 125 MiB.
With 48 shards, 1 of 3 runs reached 129 MiB.

**Cause.** Not established. The peak rises with the calls that are refused: 1,000 concurrent counts on 48 shards peaked at 97 MiB.
A sample at 116 MiB had 46 MB of heap in use, and 12 MB of stacks for 1,767 goroutines. No item dominated the heap profile.
