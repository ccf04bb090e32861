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
