# The lag bound on reads

Written afterwards, from the code and its history. Only the chosen option was built.

## Problem

A `bounded` query must cover every change that was acknowledged more than the bound before it began. [Admission](admission.md)
keeps healthy builders within the bound, but a paused or partitioned replica has an empty backlog however far behind it is.

## Options

| option | verdict |
|---|---|
| Rely on admission, or on the age of the local backlog | Not built. Neither detects changes that have not arrived. |
| Compare a leader's timestamp with the local clock | Not built. Clock skew would become staleness. |
| Query only leaders | Not built. It leaves two of three indexes unused, and a deposed leader has the same problem. |
| Take a read barrier and wait for the builder in every query | This is `strong`. As the default, it would add the lag to every query's latency. |
| Remember recent barriers | Chosen, in commit 325ab58. |

## Mechanism

A barrier sent at local time `t` yields a sequence that covers every write acknowledged before `t`. Once the index has reached that
sequence, the replica may answer until `t` plus the bound. The time is that of the sending, because the reply may be delayed by any amount.
`shard/freshness.go` has the rules:

- Each replica takes ten background barriers per bound, so an idle one stays fresh.
- It uses 98% of the bound, which allows for a slow clock. No two nodes' clocks are compared.
- Without a recent enough barrier, a replica whose lag is at most half the bound takes one and waits for its builder. Any other refuses,
  and the coordinator asks another replica.

## Costs and corrections

- An idle cluster sends two rounds of barriers a second: see [idle-cost.md](idle-cost.md).
- The monotonic clock must advance while a node is paused.
- The first page of a sorted query needs more than the bound gives. It first waited for the builder, and since commit 3c81a95 merges the
  pending changes: see [tail-latency.md](tail-latency.md).
- The fault tests first missed a planted bug that ignored lag, because almost no bounded query ran during a fault: see
  [fault-testing.md](fault-testing.md).
