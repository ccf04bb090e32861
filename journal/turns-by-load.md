# Turns that follow the load

## Problem

On 30 machines with over half of their cores idle, a search took 43 to 49 ms at the median, and a floor program that sends only its messages took 16 to 25 ms.
About 24 ms were forwarding, the wait for the turn, and the queue in a batch. A [turn](query-forwarding.md) doubled while it was below a quarter of the latency, so it grew with
the network's round trip and with its own batches, whether or not CPU time was short. Every batch lasted 2 ms longer than its turn. A query that reached its coordinator over 1 ms late was often forwarded.

## Design

| question | decision | alternative |
|---|---|---|
| How long does a query wait? | A turn of 3 ms has several batches of 1 ms. Turns of 6 and 12 ms have batches of 4 and 14 ms. | Turns of 1 ms. With a round trip of 2.6 ms, 35% of a Go client's queries were late and forwarded, against 7% with 3 ms. |
| What makes a turn grow? | Processors that are 85% busy, whichever program or host takes them, or round trips that queue for as long as the longer turn. Neither grows with the turn. | The latency of queries. |
| Whose processors? | Those of the median voter of the busiest shard. | The median node's. On 60 machines it was 65% busy, while two copysets were 90% busy and stalled every query. |
| When does it stop growing? | When its batches cost under 5% of a node's CPU time, at an estimated 0.5 ms each. | On nodes that use 4 cores, 12 ms would save 3% on paper, and send 60 scans to one replica at once. This rule was not measured on such nodes. |
| What happens at a sudden load? | Go clients always take turns, and a coordinator batches from the third query within 1 ms. | Waiting for the plan takes 2 to 4 s. |
| What if reports or the schedule time out? | The turn stays. | At first that counted as no load, so an overload ended the batches. |
| What prevents oscillation? | A turn shrinks after 2 s below 70%. After a relapse it stays four times as long, unless the rate has fallen by a third. | With a fixed hold, a load above the network's limit would overload it every few seconds. |
| Where does a query go whose coordinator is slow? | A slow node's turn goes to the next leader. A client that avoids a stalled one asks the previous turn's, which accepts queries for 14 ms from its start. | A random node forwarded the query back. |
| Does a batch [attach records](attached-records.md)? | Always. With warm caches, saturated nodes took 1,293-1,411 µs per search with them, 1,219-1,374 without, and answered as many. | A second round. |

A batch message now gets a worker for each 250 µs of expected work instead of each millisecond, and a small one answers its quick calls after 1 ms instead of 4. Neither was timed by itself.
A Go client of a large cluster sends the read of one key to its leader, unless eight of its reads are in progress there.

## The first design was wrong

Commit cb9fd1f3 had no turns, batches or forwarding until the median node was saturated. The guess was that packets are free while cores are idle. They are not:
a scan brings two packets, and its read barrier up to eight more.

Thirty nodes shared an idle 32-core AMD EPYC VM and one delaying tunnel of about 100,000 packets a second. Open-loop load had 400 searches, 400 sorted queries, 500 key reads and 2,000 changes a second.
The turn was forced, and cells are the range of three runs.

| turn | search p50 | its p99 | the floor's p50 | its p99 | calls per message | CPU seconds |
|---|---|---|---|---|---|---|
| none | 565-582 | 717-805 | 494-530 | 585-659 | | 77-80 |
| 3 ms | 15.5-18.5 | 36-111 | 14.3-17.8 | 33-68 | 1.8 | 58-63 |
| 6 ms, with two rounds | 20.0-20.8 | 42-57 | 14.3-15.4 | 30-45 | 2.2 | 51-55 |
| ad30df81, one valid run | 28.0 | 44 | 13.8 | 26 | 4.5 | 46 |

Without batches, the tunnel was saturated while half of the cores were idle, and longer turns did not end that overload within 8 s. At 1,250 searches a second it was saturated with every variant.
On 60 real machines, forcing no batches at the job's load began a collapse too. So the shortest batches now need no other cause than enough queries.
Below 2,000 queries a second, other clients than Go's are still not batched until queues or processors ask for it.

## Latency

Eighteen nodes with 50,000 x 64, the driver and the tunnel shared 12 reserved cores. The load had 600 searches, 600 sorted queries, 500 key reads and 500 changes a second, open-loop and checked.
Cells are the range of three alternating runs of 5 s. The new build includes that day's other changes, such as attached records, quorum reads and hedges.

| ms | ad30df81 | 3b46332a |
|---|---|---|
| search p50; p99 | 22.0-24.2; 34-138 | 13.4-16.4; 32-34 |
| sorted query p50; p99 | 22.5-24.8; 35-149 | 13.7-16.9; 32-34 |
| key read p50 | 10.2-11.2 | 8.1-9.7 |
| the floor's p50; p99 | 11.9-13.2; 22-77 | 13.5-15.8; 26-29 |
| search over the floor at p50; p99 | 1.8; 1.4-1.8 | 1.0; 1.2-1.3 |
| the nodes' CPU seconds | 24-28 | 33-36 |

At this rate only a tenth of the calls were batched, which costs a third more CPU time and slows the floor too. Three round trips take about 8 ms there.
At a quarter of the rate, search p50 fell from 14.7-15.7 to 11.5-12.3 ms beside a floor of 11.6-12.4, and key reads from 9.9-10.4 to 6.8-7.5 ms. The CPU seconds were 16-18 and 16-20.
With the first design alone and stalls of 8% on each node, one pair of runs at 400 searches a second had a search p50 of 32.2 and 23.0 ms, and a floor of 16.5 and 17.7 ms.

## Saturated nodes

Fifteen nodes with 100,000 x 64 and a driver with 256 closed-loop callers shared 12 reserved cores, without a tunnel. Cells are the median and range of three alternating runs of 3 s, after 9 s of such load.

| | ad30df81 | 3b46332a, with that day's other changes |
|---|---|---|
| CPU µs per unfiltered search | 1,438 (1,432-1,491) | 1,214 (1,190-1,235) |
| the same in the first 3 s of the load | 1,503 (1,192-1,518) | 1,446 (1,393-1,498) |
| per search of the mix | 1,145 (1,041-1,216) | 1,046 (1,026-1,098) |
| per sorted query | 899 (873-900) | 799 (777-870) |
| unfiltered searches a second | 5,936 (5,723-5,985) | 7,211 (6,977-7,309) |

The turn reaches 12 ms within about 3 s. With the first design alone, on 30 nodes and 32 cores, the medians rose by 2% for the mix and 0% for queries, and by 17% in the phase in which the turn grew.
With 64 callers, who leave cores idle, that design took 10 to 30% more CPU time per request, and answered 10 to 15% more.

Commit fba65d62 sent a batch as soon as it had 32 queries. Saturated nodes then took up to 40% more CPU time than without a limit, and 17% more at the median of two pairs of runs. The limit is now 128, which fills a message.

### Thirty nodes against release 0.6.0

Thirty nodes with 60,000 x 64 on tmpfs and `GOMAXPROCS=4` shared 12 cores of an AMD EPYC VM with the driver, without a tunnel. Each run started a new cluster, and ran
`lagbound bench --records 0 --duration 0 --concurrency 512 --search-only-duration 3s` after the same with `1s`. It reported no violation.
Cells are the median and range of three alternating runs. The new build is 0e7d1a66 without c2210bae.

| | 0.6.0 | new | change of the median |
|---|---|---|---|
| CPU µs per unfiltered search | 1,972 (1,815-2,133) | 2,161 (1,909-2,295) | +9.6% |
| per search of the mix | 1,575 (1,460-1,661) | 1,748 (1,701-1,789) | +11.0% |
| per sorted query | 1,363 (1,290-1,479) | 1,363 (1,348-1,414) | 0% |
| searches of the mix a second | 4,914 (4,049-6,202) | 4,550 (3,751-4,962) | -7% |
| sorted queries a second | 6,969 (5,621-7,139) | 4,464 (4,355-5,916) | -36% |
| unserved requests in a phase | 2.2-9.4% | 4.7-14.6% | |

**The mix misses the limit of 10% more CPU time**, by less than the runs' spread. The cause was not looked for, nor was that of the unserved requests.
Tests and builds ran on the same cores, and the nodes got only 6 to 10 of them, so the rates say little. The measurement should be repeated on an idle machine.

## What remains

- Batches that hold only what queued while the sender was busy were not built. A write to a socket returns before the tunnel has sent it, and a pair of nodes has under 100 calls a second without turns, so nothing would queue.
- Barriers cause up to four fifths of a query's packets.
- A cluster in which a query asks fewer than five nodes has no turns, so Go clients send its queries to their configured endpoints.
- A saturated node that is not found slow keeps its turn. Giving it away would save it about 6% on paper, but clients know only the leaders.
- While a node of 0.6.0 leads the first shard, upgraded nodes follow its turns at any load, so a lone caller may be forwarded and wait for a batch.
