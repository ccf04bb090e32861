# K24: the reported lag could not show a breach

**Found by** reading: the documents stated it.

**Symptom.** With two of three nodes dead for longer than the bound, `max_index_lag_ms` was 0. `bench --matrix` had a recall of 1 for a filter without matches.

**Cause.** The figure covered serving replicas, and a replica stops serving just before the bound. The recall divided by zero expected neighbors.

**Fix.** Where no replica of a shard serves, all its reachable replicas count, and a warning says that the lag may be higher. Any replica above the bound causes a warning, and
shows its lag in `status` and on the dashboard. It does not raise `max_index_lag_ms` while another serves, because no query sees its index. Such a recall is `null`, or `-`.

**Tests.** `TestStatusShowsALagAboveTheBound`, `TestMatrixMeasuresEveryCell`. The history checker now takes the serving replicas' lag from the shards, which is the earlier figure.

**Cost.** A benchmark run in which a shard has no serving replica for longer than the bound may no longer count.
