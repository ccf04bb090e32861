# TCP acknowledgments of Raft frames

## Problem

On 60 machines, each sent and received about 40,000 packets a second, and their user-space tunnel took a tenth of the CPU time.
`ss -ti` counts a connection's segments with and without data. Nine local nodes with 2,000 changes, 160 index queries and 300 key reads a second sent these per second:

| connections | with data | acknowledgments alone |
|---|---|---|
| Raft streams | 4,300 | 3,900 |
| peer calls | 2,300 | 560 |
| clients | 1,200 | 420 |

A pair of nodes has one Raft stream in each direction, so no reply carries an acknowledgment. Linux then sends one as soon as a small segment has been read.

## Options

| option | outcome |
|---|---|
| Clear `TCP_QUICKACK` on the receiving socket, at most every 30 ms | Kept. The kernel then acknowledges every second small segment, so a sender never waits for its congestion window. |
| One connection for both directions | Not built. It would save the other half, but each direction's handshake protects against a stale disk, and the change needs a version gate. |
| The same option for peer calls | Not built. A response already acknowledges its request, and the next request is usually over 40 ms away. |

## Measurements

That load on 12 reserved cores of an AMD EPYC VM, with a round trip of about 2.6 ms and BBR, in three runs each:

| | before | after |
|---|---|---|
| acknowledgments of Raft frames per second | 4,255-4,411 | 2,399-2,474 |
| search p50, ms | 10.8-11.1 | 11.1-12.0 |
| write p50, ms | 10.1-10.8 | 10.5-11.5 |
| the floor program's p50, ms | 11.2-11.3 | 11.2-12.5 |
| the nodes' CPU time per change, with the reads, µs | 1,080-1,242 | 1,197-1,318 |

That is 14% of all packets. **No gain in latency or in the nodes' CPU time was measured.** The run with the highest figures had a slower floor too.
The gain is expected where a packet costs a tunnel's CPU time and wakes a halted processor, and was not measured there by itself.
