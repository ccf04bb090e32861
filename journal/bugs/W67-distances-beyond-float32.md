# W67: distances that float32 cannot tell apart gave wrong results, even with `exact`

**Found by** a model tester of vector search, as a lead.

**How it showed.** Under `dot`, with components near 1e20 or 1e-25, exact searches had a recall@10 of 0. So had `l2` with components near 5e37, `dot` with a common
term of 1e10, and `cosine` with a timestamp in one dimension. An `l2` query 1e8 away had 0.18. The tests of recall missed all this, because they compared float32 distances.

**Cause.** Results were ordered by their float32 distance, and then by key. Distances that overflowed, underflowed or differed by less than one part in 2^24 tied.
One minus a cosine also cancels to 0 in float64 at angles below 1e-8.

**Fix.** A read returns the distance in float64 too, and the coordinator ranks by it. Small angles are computed from their sine. Lower bounds are rounded down,
one that was clamped stands for any lower value, and the error margin includes the rounding of the distance. So a search reads every record that ties in float32.
A response still has the distance as a finite float32. Distances that tie in float64 are ordered by key.

**Test.** `TestSearchRanksBeyondFloat32` fails in all six cases without the fix. `TestPreciseDistancesExceedFloat32` and `TestLowerBoundsHoldBeyondFloat32` cover the arithmetic.

**Cost.** Such a search becomes exact, and may read every match: 40 to 140 ms among 12,000 records, where others take about 5 ms. A read of a candidate has 9 more bytes.
With a node or coordinator of an earlier release, the order is that of float32.
The time grows with the matches. Under `cosine`, with a timestamp in 200,000 records, a search went from 5-14 ms to about 3 s. On 128 MiB nodes, 7 of 8 concurrent
such searches got `OVERLOADED`. The finest step of a code is about as large as the other components there, so a faster search would need a new code format.
