# 0.5.0 under ordinary failures of a fleet

## Problem

The fault tests checked answers, but not what a fault costs the clients of a loaded cluster. This study ran such events on commit c303037, and decided what
[the work on zones](zone-recovery.md) had to fix. Its scenarios became `scripts/recovery-scenarios`.

Six nodes of one core each, in three zones of one shared machine, held 1,000,000 x 64 and had a capacity of 29,500 changes/s. They got 19,000 changes and 610 reads a second, with Poisson arrivals and skewed keys.
Without a fault, write p99 was 60-250 ms. Each figure is from one run.

No promise was broken in four histories with 305,142 acknowledged operations. The highest lag was 4.6 s, and the peak RSS 305 of 512 MiB.

## What went wrong

| event | result | cause | decision |
|---|---|---|---|
| A zone returns after 30 s | Goodput fell to 4,400/s. For 26 s, 33% were refused, at a p99 of 9.2 s. Its loss had cost one window with a p99 of 0.8 s. | Leaders limited writes for the replicas that were behind. A build without that limit confirmed it. | [Catch-up](zone-recovery.md#catch-up) |
| A zone stays down past `--replace-after` | The repair had 25% refused at a p99 of 6.1 s, and one of four survivors ready for 50 s. Nodes went from 70% to 93% full. On 66 idle nodes, 66 lost replicas caused 100 snapshots, and their return 134. | The planner repaired into the two remaining zones. | [Placement](zone-recovery.md#placement) |
| A node is replaced in a 3x burst | It was ready after 87 s. For 60 s after the burst, 12% were refused. The burst alone was over in 4 s. | Probably the same limit, and recovery's quarter of the builder's time | [Index shipping](index-shipping.md) |
| A one-way cut between two zones | Four of six nodes failed `/readyz`, although no request failed. | Readiness needed every replica, and leadership ignored reachability. | [Readiness](zone-recovery.md#readiness) |
| Eight writers embed every record again | 25-78% of the other writes were refused. With `elastic`, 25-36% were for 12 s. | Bulk writes took the window first. | [A change of model](named-embeddings.md#a-change-of-model) |
| A 3x burst from Go clients without a limit on concurrency | The driver went from 0.4 to 1.5 cores. Where it shared the nodes' cores, up to 59% of the key reads failed. | Retries had no budget. | [The retry budget](retry-state-machine.md) |

## What needed no change

| event | result |
|---|---|
| A rolling restart | Each node was ready in 4 s, and write p99 was at most 281 ms. |
| A start of all nodes under load | All were ready in 7 s, and latency was normal after 16 s. |
| A 3x burst, with or without a purge | Goodput was 20,000-26,000/s, and the lag 0.8 s. |
| Growth from 6 to 9 nodes of half a core | It was balanced in 40 s, but up to 24% were refused for 8 s. |
| One seller in 70% of the creates and queries | No effect |
| 5% packet loss into one zone | Search p99 was 220-320 ms. |
| 66 and 99 idle nodes | 66 formed a cluster in 1.8 s, and each used 1% of a core. Growth to 99 took 11 s. |
