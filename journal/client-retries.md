# Client retries, hedging and routing

## Problem

Writes must resume within 1.5 s of a leader fault. A paused or partitioned node keeps its TCP connections open, so
nothing fails and the client has to notice by itself. But `verify`, `init` and exact searches are legitimately slow,
and a retry must never apply a write twice or report "not applied" for one that was.

## Options for an endpoint that does not answer

These were compared by reasoning, and only the chosen ones were built.

| option | result |
|---|---|
| gRPC keepalive | grpc-go's client pings at most every 10 s. Too slow. |
| A timeout per attempt, doubling from 1 s | A 3 s search would run for 1 + 2 + 3 s and discard two attempts. |
| Health probes while a call waits | Fits calls of any length. Misses a node that answers clients but is cut off from its peers. |
| Hedging after 750 ms, keeping the first attempt | Handles both faults, and never discards work. Doubles the cost of a slow call, and needs an idempotent request. |

Chosen: hedging for reads and writes. Probes (every 250 ms, abandon after 1 s without any response, doubling on each
retry) for `Verify`, `Init`, `Decommission`, purge mutations, and everything under `DisableRetries`.

Measured on 3 local node processes (shared 32-core AMD EPYC VM), with 200 open-loop puts per second and a fault on a
node that led one shard, three runs each. No put failed.

| fault | slowest put |
|---|---|
| SIGKILL | 83, 93, 96 ms |
| SIGSTOP | 979, 979, 979 ms |

## What the caller is told

An attempt counts as sent only if gRPC opened a stream, so a refused connection is `UNAVAILABLE`. Once an attempt had
an unknown outcome, or a hedge was sent, every failure is `OUTCOME_UNKNOWN`, even `VERSION_CONFLICT`: the first copy may
still be in a paused node's socket buffer. Writes end after 5 minutes, half the lifetime of an idempotency key.

The cluster identifies an operation by key, id and position among that id's operations. So requests of one `Write`
share a key, and only an id that exceeds one request continues under a derived key.

## One request per leader, or fan-out by a node

With L leaders, direct routing costs the cluster L inbound RPCs. Fan-out costs it L inbound and L - 1 outbound, plus a
hop, and saves the client L - 1 RPCs and connections. Direct routing is therefore the default. A write goes to one node
only above 8 leaders with fewer than 4 ids each, where the client's cost is almost all per-RPC overhead.

`BenchmarkWrite` (price patches, client and a trivial server on one core of a shared AMD EPYC VM, three runs):

| operations per request | 1 | 4 | 16 | 1,000 |
|---|---|---|---|---|
| microseconds per request | 73-76 | 84-89 | 128-129 | 3,711-3,771 |

So an RPC costs about as much as 19 operations, and is over 80% of a request of 4. The thresholds themselves are
estimates: they have not been compared on a large cluster.

## Reads past a paused endpoint

A read waited 750 ms for a paused node, or 1 s under `DisableRetries`, against a target of 200 ms. A fixed hedge after 100 ms
would double every slow search, and the load in an overload. Instead, a read that has run for 50 ms probes its endpoint, and
is hedged early only if that sends nothing for another 50 ms plus two round trips. `bench` sets `HedgeReads` when it injects faults.

With `bench --nodes 3 --cpus-per-node 4 --shards 1 --pause follower@1s`, in three alternated runs on a 32-core AMD EPYC VM, the
slowest key read took 1,033, 1,047 and 1,056 ms before (without hedging), and 103 ms in each run after.

## Leaving a faulty leader at peak load

Writes took 2-3 s after a leader's fault, although healthy nodes accepted them after 0.7 s. A log of each slow write's attempts
showed four causes. `bench` sets `DisableRetries` and retries by itself, so its writes are never hedged.

| cause | change |
|---|---|
| An isolated node answers probes and names itself as leader. One write went there 12 times. | A write that fails whole with `UNAVAILABLE` marks its endpoint down. `GetRoutes` fails on an isolated node. |
| That node admitted requests again 600 ms after it found itself isolated, and held each for 400 ms. | It refuses them until a frame arrives. |
| Retries returned to a paused node for another second. Reads that wait for the election can mark every endpoint down, and the choice was then blind. | An endpoint that has responded since is preferred, and keeps its routes. |
| Two nodes cannot absorb the backlog. `bench` drops a refused write, but retries one with an unknown outcome, up to 15 times. | None. |

Slowest write that was sent during the fault, in seconds. Runs alternated, with `--nodes 3 --cpus-per-node 4 --batch-size 250 --rate 110000
--duration 22s --kill-downtime 3s --pause leader@3s --isolate leader@16s` on a busy 32-core AMD EPYC VM. The changes were not measured separately.

| | before | after |
|---|---|---|
| isolated | 1.7, 2.5, 3.0 | 1.7, 0.9, 0.9 |
| paused | 2.3, 1.1, 2.7 | 1.3, 2.2, 1.8 |
| refused in the whole run | 14%, 9%, 14% | 16%, 11%, 10% |

Three earlier pairs without the third change, on a slower host, gave 4.8, 2.2, 4.3 against 1.1, 1.3, 2.7 s for an isolation, and
4.9, 5.0, 2.7 against 3.9, 2.9, 4.7 s for a pause. The slowest writes now leave a paused node after 1.0 s, and spend the rest on `OVERLOADED`.

The third change at first counted `UNAVAILABLE` as a response, and in the 1.7 s run writes returned to the isolated node six times.
It no longer counts. Three later runs, which did not alternate with the old build, took 1.5, 1.1 and 0.9 s for the isolation, and
1.8, 1.3 and 1.6 s for the pause. In the first, at least seven writes still reached the isolated node repeatedly.
