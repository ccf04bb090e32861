# Peers that are slow, cut off or half connected

## Lost responses

A leader whose Raft streams work but whose responses are lost keeps leading, and takes no write from another node.

| design | time until writes resume |
|---|---|
| Reports list the peers that failed two polls of 1 s, and a node that every peer lists hands over (commit 37d4698) | about 3 s |
| Peers flag their Raft messages after four heartbeat intervals with Raft frames but no response | 564 ms, the slower of two |

Shorter poll timeouts were rejected on paper: a slow handler or a pause would look like the fault. Now an interval counts
only if the peer's Raft frames arrived in it, any response resets the count, and a probe that needs no lock follows each
silent interval. One peer's flag suffices, because an idle follower may call only once a second. The successor must not
be flagged itself, so leadership stays put if every node is.

The same test gave 95 ms for a kill, 617 ms for a pause and 529 ms for a partition. With 40,000 changes/s on three
nodes of 4 cores, the leader handed over in both of two faults. Clients that route to leaders waited at most 52 ms. Ten times that load for 14 s caused no election.

## An isolated coordinator

A node that clients reach and peers do not held requests through its timeouts. The slowest write took 2.8-4.5 s and the
slowest read 4.6-4.8 s. It now ends them after 600 ms without any frame: 1.25 s and 0.96 s, in one run at 40,000 changes/s.
Raft's silence alone was rejected as the signal, because a node whose own groups are down can still coordinate for others.

## Memory

Unsent calls had a bound of 4 MiB per connection, and inbound Raft frames one frame per peer.

| option for unsent bytes | outcome |
|---|---|
| Wait for memory before sending | Rejected on paper: the waiting handler holds the response anyway. |
| Replace the response with an error | Rejected on paper: it would turn applied writes into unknown outcomes in every overload. |
| Charge what the kernel refuses, with a reserve, and otherwise close the connection | Replaced in befaab9: it gave unrelated writes an unknown outcome ([audit.md](audit.md), fault 10). |
| The same, but refuse only the frame that does not fit | Chosen. Nothing waits, and a healthy connection is rarely charged. |

A large inbound frame waits 50 ms for a shared budget and is then skipped. Waiting longer would let a peer that pauses
inside a frame hold back the heartbeats of others. One frame takes at most half of that budget, and has a read timeout.

## Sorted queries beside a paused follower

The slow sorted queries did not wait for the paused node. They came while another node's index lagged, and often took just over
500 ms, the hedge delay for a node that answers other calls. A field query that needs a current index is now hedged after 80 ms.
It uses the stragglers' budget of one call in ten, so the hedges around a failed node keep theirs.

Alternating runs of `--nodes 3 --cpus-per-node 4 --batch-size 250 --shards 1 --rate 110000 --duration 24s --pause follower@4s,follower@16s`,
on a busy 32-core AMD EPYC VM. That rate overloads one shard.

| | before | after |
|---|---|---|
| slowest sorted query, ms | 681, 573, 403 | 314, 240, 417 |
| its p99 during the pauses, ms | 579, 244, 161 | 199, 170, 276 |
| slowest search, ms | 314, 251, 180 | 234, 168, 209 |
| changes/s | 84,900, 80,000, 92,900 | 86,600, 89,700, 95,400 |

That still misses 200 ms: a hedge gains nothing while both remaining indexes lag. At 70,000 changes/s with 300,000 records, the slowest
query took 141 ms before and 122 ms after.
