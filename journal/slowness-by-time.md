# Measuring slowness by time

## Problem

With one very slow machine among 30, search p99 was 849-1,132 ms, against 81-111 with it stopped. [The detector](slow-nodes.md) had three gaps:

- It counted samples, which stop during a stall ([R464](bugs/R464-stalling-node-keeps-leaderships.md)). A node that was stopped for 73% of the time in bursts was found after 2.6 to 9 s.
- An idle period or a restart ended the verdict, and the machine led again when the next load began.
- Only a minority can be slow. On 60 machines, one that lost 60% of its time kept leading, because a peer lost 69%.

## Design

[failures.md](../docs/internals/failures.md#slow-nodes) has the rules. No message has changed, so nodes of 0.6.0 take part as before.

| question | choice | rejected, by reasoning |
|---|---|---|
| How do stalls count? | By the mean wait that they cause, which grows with the square of their length. The score is a cumulative sum of the excess over time. | Steal time from `/proc/stat`: idle machines show 10-20% of it, and it misses quotas, disks and links. |
| What proves a recovery? | Healthy samples, in proportion to the write rate at which the node was slow. Without load the verdict expires after 20 times the slow period. | A verdict without expiry: which machines are slow changes within minutes. |
| Where is it stored? | In the run directory, since it describes the machine. | The data directory, which is copied to other machines, and whose disk may hang. |
| Who leads among impaired nodes? | Each node compares itself with each peer, and sets the existing flag in the groups that have a much faster voter. | Each leader ranks its followers: two leaders could disagree, and pass a leadership back and forth. |
| How does a slow leader hand over? | It sends the request to campaign right behind its last entry, without waiting for the acknowledgment. | Followers depose it. That helps only if its outbound link is congested, and was not built. |

## What failed

| version | observation | change |
|---|---|---|
| A fixed threshold for the score | Of three simulated nodes that each lost 15% in stalls of 50 ms, one was slow or outranked for 19% of the time. | The score is relative to the limit, which left 11%. |
| The comparison with one peer counted bursts too (42069885) | Of three equal nodes with a stall of about 240 ms every 6 s, one led all shards in 7 of 12 samples. | A node must be slower for most of the time. In a simulation of that, one was outranked for 0% of the time instead of 11%. |
| Slow at twice the peers' delay | On 60 busy machines, release 0.6.0's rule made 15 slow, some with 17-20% of steal time, and their peers saturated. | Three times, once the peers' sum exceeds 10 ms. |
| Only a mean over 15 s as the reference (d07e50cb) | By reading, a load that delays all nodes hides a slow one for up to a minute. A unit test confirms it. | A lasting delay is compared with the last second, and only bursts with the long mean. |
| Retention ended only from a quarter of the slow period's load | By reading, a catch-up's entries make that load unreachable. | It ends in proportion to the load. |

Wrong guess: four kinds of slowness went unfound in one series, and I blamed the long mean. The cause was other programs on the same cores, which added 60 to 180 ms of estimated contention to every node's sum.
That estimate is now halved. Where all machines are that contended, a slow one is still found only if it is far slower.

## Measurements

Six nodes on 12 cores of an AMD EPYC, behind a tunnel with a round trip of 2.6 ms, took 1,500 creates a second in batches of 20, with 100 searches, 50 sorted queries and 200 key reads. No answer was wrong.
Cells are p99 in ms. The newer build (b50599a8) also has the hedges and barriers of the same day, which account for much of the searches' gain.

One node was stopped for 73% of the time, in bursts of 50 ms, and only under load. After 5 s of that, all nodes were killed and restarted. The table has the first 10 s of the next load, in three alternating runs:

| | writes | searches |
|---|---|---|
| ad30df81 | 401, 307, 270 | 167, 198, 218 |
| b50599a8 | 10.9, 10.8, 11.9 | 14.5, 17.6, 17.3 |
| b50599a8 with that node stopped, one run | 12.3 | 15.5 |

In the next table the slowness is new, and begins with the load. Each row is one run:

| slowness | found after | writes: first 10 s, next 10 s | searches |
|---|---|---|---|
| Stopped for 73%, in bursts of 20 ms | 1.4 s | 107, 10 | 19, 18 |
| Stopped for 80 ms of every 100, like a quota | 1.0 s | 93, 12 | 18, 19 |
| Stopped for 400 ms of every second | 2.6 s | 395, 11 | 15, 14 |
| 50 ms more each way on its inbound connections | 0.9 s | 216, 12 | 16, 16 |
| 150 kB/s on those connections | 0.7 s | 1,773, 11 | 15, 14 |
| Stopped for 1 s of every 2 | 5.2 s | 978, 12 | 34, 16 |
| 100 ms more for each sync | 0.8 s | 470, 12 | 15, 16 |
| 2 ms more for each read of a file | 6.4 s | 30, 12 | 20, 16 |
| The metadata leader, stopped for 73% in bursts of 50 ms | 0.7 s | 139, 13 | 13, 14 |

The last four rows have the mix `marketplace`, and `strace` delayed the system calls.

Two nodes of one copyset were stopped for 65% of the time, in bursts of 150 ms, in two alternating runs. Every write needs one of them:

| second 10 s | write p50, p99 | search p50, p99 |
|---|---|---|
| ad30df81 | 48, 787; 93, 759 | 52, 774; 88, 768 |
| b50599a8 | 11, 319; 10, 318 | 14, 318; 14, 320 |

## Left

- **A new slowness misses the target for writes.** Those that reach the node before its verdict wait for it, and one second is a tenth of the period. A quicker verdict would move leaderships at every stall of an ordinary machine. [A later comparison](onset-of-slowness.md) stops the node at the same moment.
- A reboot forgets the verdict, and so does a container whose run directory is not kept.
- Only writes count as load, so a node that is slow only under reads returns after its recovery time.
- A leader resigns when both followers stall for 500 ms at once, although it is the best of the three.
- With two slow peers, a healthy node can find its own network slow. It still leads.
