# H122: `verify` at several small nodes with 1,024 replicas fails (open)

**Found by** the model developer who fixed [B37](bug-B37-concurrent-verify-memory.md). It is what remains of [H110](bug-H110-verify-fails-on-many-shards.md).

**How it showed.** Three 128 MiB nodes with 1,024 replicas each shared four cores. Six calls, two at each node, all failed or timed out in two runs.
In the measured one, there were about 1,500 elections, 109 of 981 writes got an error, and the nodes peaked at 108 MiB. Six calls at one node succeeded, and so did calls at all nodes with 512 MiB.

**Cause.** Inferred from a profile with 512 shards: each coordinator's verification holds about 3 KiB for each replica. Three take about 10 of the Go runtime's 44 MiB,
which leaves the collector no room.

**Why it is open.** No fix was tried. The cluster must run one verification at a time, which needs a peer call that forwards it to one node.

**Test.** `h122_verify_at_several_nodes_fails.py` is expected to fail.
