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
| Clear `TCP_QUICKACK` on the receiving socket, at most every 30 ms | Built in commit c2210bae, and [removed](#removal). The kernel then acknowledges every second small segment. |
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

## Removal

On 30 real machines, a build with this option took 27 ms for a write at the median and 104 to 128 ms at p99, in its two quiet runs. Release 0.6.0 took 22 and 64 ms in its one.
The difference at p99 resembled the kernel's delay of 40 ms, so the option was the first suspect.

Fifteen nodes on tmpfs shared a 32-core AMD EPYC VM and a tunnel with a round trip of about 2.6 ms and an MTU of 60,000. The open-loop, checked load had 25,000 changes a second
in batches of 500, and 1,000 each of searches, sorted queries and key reads, for 6 s. Cells are a write's p50 and p99 in ms.

| build | without stalls | with stalls of 5% on each node |
|---|---|---|
| 0.6.0 | 14.8; 30.6 | 16.5; 29.9 |
| ad30df81 | 14.1; 23.1 | 16.5; 32.7 |
| with the option | 14.3; 26.9 | 16.1; 28.4 |
| the same without it | 14.0; 35.6 | 18.0; 37.2 |

That is the third round. In the first two, the host withheld much CPU time, and each of the other three builds had a run with a median above 500 ms.
The build with the option had medians of 15 to 26 ms and a p99 of 42 to 102 ms in those rounds.

**The loss did not reproduce, and its cause is unknown.** Nothing here blames the option, but a test that lacks the loss cannot clear it. It had no measured gain, so it was removed.
The real runs were not alike: the hosts withheld 3.2% of the CPU time from 0.6.0, and 4.0 and 4.9% from the new build. One machine lost a tenth or more in the former run, and three and four in the latter.
A batch waits for the slowest of 30 leaders. The new build's machines also handled about 18,000 packets a second instead of 13,000.
