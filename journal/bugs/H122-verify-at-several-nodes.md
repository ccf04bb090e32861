# H122: `verify` at several small nodes with 1,024 replicas failed

**Found by** the model developer who fixed [B37](B37-concurrent-verify-memory.md). It is what remains of [H110](H110-verify-fails-on-many-shards.md).

**How it showed.** Three 128 MiB nodes with 1,024 replicas each shared four cores. Six calls, two at each node, all failed or timed out in two runs.
In the measured one, there were about 1,500 elections, 109 of 981 writes got an error, and the nodes peaked at 108 MiB. Six calls at one node succeeded, and so did calls at all nodes with 512 MiB.

**Cause.** Inferred from a profile with 512 shards: each coordinator's verification holds about 3 KiB for each replica. Three take about 10 of the Go runtime's 44 MiB,
which leaves the collector no room.

**Earlier attempts.** Since the fix of [H138](H138-verify-at-many-nodes.md), the cluster runs one verification at a time, but that does not suffice.
One verification nearly saturates the four cores, and the collector takes 33 to 49% of each node's processor time. In one run, even the first verification failed.
Failing runs have thousands of elections, and one `StartChecksum` call whose shard changes its leader ends an attempt.

| attempt, on four cores of a busy machine | failed calls of 6, by run | kept |
|---|---|---|
| None | 6 | |
| One verification at a time | 3, 5, 5 | yes |
| That, with 64 read barriers at a time | 3 | no |
| That, with 64 read barriers and 8 `StartChecksum` calls at a time | 2 | no |
| One verification at a time, and no queue at the endpoint for its first 8 calls | 6, 0 | no |

Six calls at one node succeeded in one run before that fix and in one after it. Repeating only the shards whose checksum failed was not tried.

**Fix.** The replicas, not the verification, left the collector no room. [They now take less memory and half the processor time](../replica-memory.md), and `verify` is unchanged.
The script then passed in all four runs on four cores.

**Tests.** Those of [H468](H468-many-replicas-exhaust-request-memory.md). The script needed idle cores, so it is no regular test.
