# Search pages

## Problem

A second page, taken from a larger `k`, repeated a listing for 22 of 60 queries. A wider search finds records that the first missed, which shifts the rest.

## The cursor

| content | why not, or why |
|---|---|
| An offset | It repeats records, as above. |
| The last distance and key | A record whose embedding is edited can move behind it and appear again. One that was missed is lost for good. |
| State on the coordinator | The next page may go to any node, after any restart. |
| The candidates of the next pages | Those pages would need no search, but would miss changes older than the lag bound. |
| 8 bytes of each returned key | Chosen. It is stateless and exact, and takes 10.7 KB at the depth limit. With 4 bytes, one exact search in 4,000 would skip a record at that depth. |

The coordinator asks each node for as many more candidates as the cursor has in its ranges, and skips them without a read. The nodes need nothing new, so
release 0.3.0 can serve them. It asks for another eighth, because a deep page reads on among nearly equal distances, and a second scan doubles its cost.

## Recall

The pages together had the recall of one search from the start. But a page lacks every record that was missed before it, so against the nearest
records that earlier pages left, page 10 had only 0.83. The beam now grows by 1.5 slots for each skipped one.
The table has three runs of `bench --pages-duration` on 5,000,000 x 768, within a category of 9%. The planner's margin fell between the two builds, which lowered page 1 from 0.986 to 0.979.

| page | CPU ms, before | after | recall of all pages, before | after | of the page alone, before | after |
|---|---|---|---|---|---|---|
| 2 | 1.1-1.2 | 1.2-1.6 | 0.977 | 0.982 | 0.954 | 0.963 |
| 5 | 1.3-1.5 | 1.4-1.8 | 0.978 | 0.994 | 0.892 | 0.969 |
| 10 | 1.4-1.8 | 1.9-2.4 | 0.983 | 0.998 | 0.828 | 0.982 |
| 100 | 7.1-7.4 | 7.1-8.3 | 0.999 | 1.000 | 0.915 | 0.959 |

Recalls are the lowest of the runs. The wider beam takes page 10 past twice the cost of page 1. It was kept, because recall comes before cost.
