# The slow log, traces, and the resident size of the executable

## A profile of a query that nobody expected to be slow

The slow log is on by default, so every query must be able to produce a profile afterwards, at under 1% of its cost.

| option | verdict |
|---|---|
| Every node returns its profile with every call | Rejected without a measurement. Each call would encode and decode two maps, and messages already cost ten times their floor. |
| Repeat a slow query with `profile` | Rejected. It doubles the cost of the most costly queries, and the repeat often is not slow. |
| A node returns its profile unasked if the call took 10 ms | Chosen. The calls that it omits cannot explain a second. Below a threshold of 100 ms, and for sampled traces, the coordinator asks for all. |

Spans are built from the same list of calls after the request has ended, so no code below the front end knows OpenTelemetry, and peers get no trace context.
The price is that a child span is dated by the coordinator, and omits the time on the network.

The front end's share is 0.34 µs and two allocations for a request (`BenchmarkUntracedRequest`, on a busy AMD EPYC virtual machine), against about 800 µs for a search.
With `--slow-query-threshold 0` and no endpoint it is skipped.

A difference of 1% is below the noise between two runs, so the total comes from a profile. `perf` sampled three nodes with default settings during the search-only phases of `lagbound bench`,
on 100,000 x 64 and three busy cores. Requests on so small an index are the cheapest, at 0.64 to 0.72 ms, so the share is near its highest. Every function of the slow log, the profiles and the traces counted, with its callees.

| work | share of 41,418 samples |
|---|---|
| Reading the two headers, and starting and ending a request | about 0.35% |
| The index's plans and counters | about 0.2% |
| The coordinator's profiler, and the node's check whether to return a profile | about 0.2% |
| **All** | **0.69%**, and 0.5% to 0.9% in windows of 5 s |

That omits the later collection of their few allocations. The slow log is on in these figures, as it is by default.

## The executable

The memory plan allows the executable 36 MiB. These are the file-backed resident kB of three 128 MiB nodes, 9 s into `bench --records 20000 --rate 2000`:

| build | kB |
|---|---|
| 0.5.0, with the tag `faults` | 35,092-35,168 |
| with text search, named embeddings and the new writes | 36,008-36,284 |
| and OpenTelemetry's SDK and OTLP/HTTP exporter, which add 1.5 MB of code | 37,364-37,560 |
| and `memory.ReleaseExecutablePages` | 32,116-32,592 |

The libraries' initialization touches pages that a node never uses again, and the kernel maps their neighbors too. Unmapping the clean pages once at the start
returns more than this release's libraries have added. Raising the allowance would have lowered the capacity of every small node instead.
