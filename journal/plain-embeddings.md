# A window of their own for plain embeddings

## Problem

[A full node](full-node.md) refused 19% of a burst as `index_lag`, at a lag of at most 244 ms. The window of graph inserts is sized for the costliest embeddings
([B36](bugs/B36-costly-embeddings-exceed-lag-bound.md)), which take 3,000 distances to decoded codes.

One node on 5 busy cores of an AMD EPYC, with 400,000 x 768 in 4-bit codes, measured graph inserts at 5 to 7 times the rate that it reported. Its window thus held 160 ms of a burst.
A window also covers the way through the log and apply, and the reports, which took about as long. So the builder ran short of work while writes were refused.

## Options

| option | verdict |
|---|---|
| Give the builder its larger share of the processors, and defer the sweep, from a lag of 80 ms on | It refused 31% of a burst, against 54% without it and 8% with a tenfold window. Those are single runs at a load average of 90. It leaves the window too short for any stall. |
| Link with a narrow beam once the lag is high | Not built. An ordinary overload reaches that lag too, and would leave a worse graph. |
| Charge costly embeddings a multiple of their work | Not built. The meter measures them at their real cost, so a steady load of them would get a sixth of its window. |
| **Let the leader recognize the plain ones, and give those a kind of work of their own** | Chosen. |

[An earlier entry](admission-queue.md) rejected recognition, because the cost depends on each node's centers. But a center exists only where embeddings are nearly equal to their predecessors,
and an outlier depends on the embedding alone. A leader can test both on an int8 code. The codes that an insert *visits* are the replica's part: it samples them, and shrinks the plain window by their share.

A node of 0.5.0 reports no plain window, so its graph window applies to both kinds. As a leader it charges every embedding to the small window, as before.

## What the test misses

A leader compares with its last 32 embeddings, so it takes most members of hundreds of interleaved dense groups for plain. Those elect centers slowly too, and a small group is cheap to search.
`TestCostlyWritesAfterCheapOnes` now has 200 such groups after embeddings of rank 3, and then isotropic ones. Its highest lag was 0.7 s at a load average of 78.
