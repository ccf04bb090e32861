# Recall in production

## Problem

The planner's constants were fitted to the hardest data that a test had: LSA vectors, and several adversarial sets. Generated listings have a recall of 0.999 with them,
and pay for that. A user's data may be harder than any of those, and nothing would show it. Halving the effort saved half of the time on listings in a prototype, and cost LSA 0.04.

## Design

A node repeats a sample of its searches. It measures every match, and then runs the search at several efforts.

| decision | alternative | reason |
|---|---|---|
| An audit tries each effort, and each has its own estimate | a controller that changes the effort, and watches the recall | One scan costs hundreds of searches, so trials are nearly free. No user's search explores, and no loop can oscillate. |
| A trial counts for the method that answered it | for the method that answered the live search | A narrower beam answers searches that a wider one sends to the cells. Their misses would have raised the wrong effort. |
| An effort falls only when the mean is two standard errors above 0.98, after 64 samples. It rises when the mean is below. | one threshold | A wrong fall costs recall, and a wrong rise only time. |
| Audits get 2% of the time that searches spend in the index | 2% of the process's CPU time | It is the stricter bound, and needs no clock that the simulation lacks. A node with few searches audits rarely. |
| The search after the one that repays the budget is audited | that one itself | Slow searches would be overrepresented. |
| The truth is that of the codes | base records | The coordinator reads on within the codes' error, so a node's candidates need not be in their true order. |
| Nothing is saved | estimates in the checkpoint | A restart returns to the default, which is safe. |

## The lowest effort

A sample protects only the mean, so the lowest effort must pass the whole [matrix](search-cost.md#the-matrix). The work is that page's, on 483 to 513 cases.

| graph | minimum work of a scan | its window of late findings | work | lowest recall |
|---|---|---|---|---|
| 1 | 1 | 1 | 39,400 | 0.960 |
| **0.5** | **0.5** | **1** | 31,800 | 0.958 |
| 0.5 | 0.5 | 0.5, as with an `ef` of 32 | 29,100 | 0.932 |
| 0.7 | 0.25 | 1 | 29,500 | 0.938 |
| 1 | 0.125 | 1 | 31,100 | 0.925 |

The failing cases have half of their dimensions 300 times larger than those of the query, so the order of the cells says little. LSA keeps 0.96 in the last two rows.
Hard listings still have a recall of 0.998 at the lowest effort, so the floor, and not the target, limits the gain there.

Unlike a small `ef`, a low effort weakens no rule for rare queries. It does not apply to later pages, groups or limits above 32, which the matrix lacks.

## The bounds of the cells

At first, more effort did not recover a row that its 1-bit bound had excluded, and one test stayed at a recall of 0.975. An effort above 1 now [widens the bounds](bugs/U18-effort-cannot-widen-bounds.md).

## On a running node

One node held 118,000 clustered listings of 768 dimensions, and got 2,000 searches of the mix and 50 writes a second from `lagbound bench`. Its metrics showed:

| seconds | 20 | 80 | 100 | 160 | 200 |
|---|---|---|---|---|---|
| effort of the graph | 1 | 0.7 | 0.7 | 0.5 | 0.5 |
| effort of the cells | 1 | 1 | 0.5 | 0.5 | 0.5 |
| recall | 0.998 | 0.997 | 0.996 | 0.997 | 0.997 |

A run of 60 s at 1,500 searches a second ended before the first change.
