# K41: reads that fail in a 3x burst (not reproduced)

**Found by** the benchmarks of 0.4.0: 0.7% of the reads in 1 of 15 runs, and 2.8% of searches on 58 machines.

**Attempt.** A model developer ran three nodes of 256 MiB on one shared core, once for each rate:

```sh
lagbound bench --endpoints ... --records 10000 --rate RATE --duration 30s --burst-factor 3 \
  --search-rate 100 --query-rate 100 --read-rate 500
```

| `--rate` | refusals of writes in the burst | refused or failed reads | search p99 before, during |
|---|---|---|---|
| 1,500 | 0 | 0 | 63 ms, 369 ms |
| 4,000 | 4,815 | 0 | 87 ms, 485 ms |
| 8,000 | 164,977 | 0 | 274 ms, 343 ms |

A fourth run had `--rate 12000`, twice the reads, and one core per node, at a load average of about 300 on 32 cores. It refused 5% of the reads in the burst,
but also 1% before it, so the burst is not shown to be the cause. The first refusal of each kind was the Go client's limit of 256 reads in progress.

**Outcome.** No script, because no run isolates the burst. The run on 58 machines was not repeated.
