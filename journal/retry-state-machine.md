# One retry state machine, and the retry budget

## Problem

Go had four retry loops (calls, writes, hedges, import batches) and Python two, with no test in common. Two rules had diverged:
Go started a retry after a long-running call's timeout, and Python reported a read as unknown after one attempt with `OUTCOME_UNKNOWN`.

## The state machine

`retry.NextAction` and Python's `compute_next_action` are pure, and pass `api/retry_scenarios.json`. The scenarios without elapsed time
also run through real calls. Go has one loop, which hedges use with another initial state. The race between a hedge and its attempt, the health of
endpoints and each operation's unknown outcome stay outside. The import keeps its loop, which merges payloads again and changes keys.

The guess that 250 lines would go was wrong. Before the budget, Go went from 1,051 to 1,095 lines, and Python from 527 to 566.
The loops were short, and most of the rest is mechanisms with one bug behind each.

CPU microseconds per call, as median (range) of alternating runs on a busy 32-core AMD EPYC VM. Go's include a trivial server.

| | before | after, with the budget |
|---|---|---|
| Go get, 7 runs | 97 (93-120) | 106 (93-118) |
| Go write of 1 | 123 (114-133) | 125 (118-170) |
| Go write of 1,000 | 3,553 (3,318-3,683) | 3,485 (3,268-5,203) |
| Python get, 5 runs | 280 (247-306) | 293 (291-312) |
| Python put | 362 (342-386) | 386 (348-437) |

Go allocates as often as before for a get, and twice less for a write. Python then built its initial state for each call. It now reuses it, which these figures do not include.

## The budget

One node on one core of that VM held 20,000 x 64 random vectors, and served about 1,400 searches/s. Four Go clients with a timeout of 10 s sent 500/s open-loop,
and 8,000/s for 3 s. Each design had three alternating runs. Only the number of hits was checked.

| design | p99 is normal again after | worst p99 of a second | failed calls |
|---|---|---|---|
| No budget | 13, 14, 14 s | 10.3 s | 8,436-9,209 |
| A retry waits for a shedder (the commit "Throttle the retries of refused calls in the Go client") | 13, 13, 13 s | 10.3 s | 9,848-10,311 |
| Above 256 calls in progress, fail after 1 s of `OVERLOADED` (chosen) | 3, 3, 3 s | 2.0 s | 17,231-17,892 |

The first guess was that refused retries waste the node's CPU time. But the client's limit on reads made the refusals, and goodput was
near capacity. The backlog itself sustained the overload, because new calls competed with it, and only ending calls removes a backlog.
The price is twice as many failed calls in this burst.

A pool of workers has a bounded backlog, and would only get errors from a budget, so the default is above most pools' sizes, and bulk work is exempt.
A backlog that is spread over many clients, with under 256 calls each, is therefore not cut. Writes and Python were not measured under overload.
