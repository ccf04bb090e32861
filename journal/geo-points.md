# Locations and orders with several keys

A marketplace shows listings near a buyer, often with promoted ones first. That needs a point type, a circle filter, an order by distance, and an order with several keys.
Times are from 8 shared cores of an AMD EPYC, while other tests ran, so they show magnitudes only. Each is from one run, unless it says otherwise.

## The stored form

| option | result |
|---|---|
| Two integer columns | A circle is a band of latitudes, which holds much of a country. One field would need two IDs. Not built. |
| A spatial index of its own, such as S2 cells or a k-d tree | It needs its own checkpoint, verification and memory accounting. An S2 cell does not return the decimal degrees that were written. Not built. |
| Microdegrees in Z-order, in one `int64` | Chosen. The store, backups, the feed, `verify` and the ordered index need no change, and 52.52 is returned as 52.52. |

## Circles

A circle's bounding box is covered with at most 16 aligned squares, each of which is one range of the ordered index. The planner treats these like the ranges of any
condition, so it walks them or scans. Each row in them is then tested against the box and the circle. The box has two parts at the antimeridian, and every longitude at a pole.
The squares of such a polar box are 34 degrees wide, so a small circle at a pole reads far more rows than it matches.

`BenchmarkGeoQueries` has 1,000,000 points that are uniform in a square of 10 degrees:

| request | time |
|---|---|
| Count within 1 km | 0.02 ms |
| Count within 10 km | 0.07 ms |
| Count within 100 km | 6 ms |
| Count within 1,000 km, which is every point | 57 ms |

## The nearest records

The first version read every match, and dropped the rows outside the box of its last result before it computed a distance. That is still the fallback.
Now a query first walks circles from 200 m on, each with four times the radius, until one holds the whole page or their cost reaches half of that of the fallback.

| the nearest 48 of the same points | three alternating runs |
|---|---|
| Every match | 10.1, 9.8 and 13.9 ms |
| Growing circles | 0.33, 0.29 and 0.25 ms |

A later page reads the circle of the earlier pages again, so its cost grows with its depth.

## Equal distances on every node

Nodes compare their distances in merges and cursors, and a purge's filter is evaluated on several nodes. `math.Sin` can differ in its last bit between architectures, because Go
fuses multiplications and additions on arm64. The haversine therefore uses a Taylor series whose products are rounded explicitly. Orders and circles compare the haversine itself,
so they need no inverse sine. This follows the language specification, and was not run on arm64.

Four series in sequence took 53 ns per point. One loop that evaluates all four takes 31 ns, because their latencies overlap.
Distances are within 10^-5 m of a formula with vectors, except within 15 km of the antipode, where the haversine is flat and the test allows 0.5 m.

The center of a circle is rounded like a stored point. Otherwise a radius of 0 around the coordinates of a write would miss that record.

## Several keys

A position has its later values behind a pointer, so that a search's candidates, which embed a position, grow by 8 bytes instead of 80.
The first version walked the first key's index, and read all rows that tied with the cursor or with the last result. With promoted listings first, that was 2% of the node.

| option | why not |
|---|---|
| An index of several fields | It needs a declaration, memory and a write for each order that a client may choose. |
| A second query with the tied value as a condition | A row that is edited between the two reads could be in neither. |
| **In one read, walk the next key's index until the last result** | |

Each walk ends before the value of the last result. The planner then takes the cheapest of the next key's walk, the rows with that value, and every match. The key of the record is the last sort key.
A walk costs the page's length divided by the share of the rows that match and tie, whatever the number of records. These are µs for 24 listings in the order of `promoted`, age and price,
from `BenchmarkPages` on a busy machine, in three runs side by side at the larger size:

| filter | 500,000 rows, before; after | 4,000,000 rows, before; after |
|---|---|---|
| A price range of about 20% | 1,011; 311 | 7,660-8,100; 196-208 |
| The category of a random listing | 818; 437 | 5,940-7,080; 579-670 |

A page that exhausts a large group of ties, such as the last promoted listings of a large category, still reads that group or every match.

Queries with one key were timed before and after in three alternating runs. One seller's listings by price took 87, 95 and 100 µs before, and 97, 101 and 105 µs after.
For all listings by price, and for pages in key order, the ranges of the runs overlapped widely.

An order of one key without `near` keeps the peer message and the cursor of 0.5.0. A node of 0.5.0 would ignore further keys, so they are refused until the upgrade is finalized.
