# W81: under `dot`, a few embeddings that are 1.25 to 1.5 times as long lowered recall

**Found by** a model tester of vector search.

**How it showed.** One node took 40,000 unit embeddings of 64 dimensions, in 200 clusters of 10 topics, and 50 of length 1.5 from the same clusters.
Queries from those clusters had a recall@10 of 0.78 to 0.83, and 1.000 with `exact`. Lengths of 1 or 1.8 gave 1.000, and 200 embeddings of length 1.25 gave 0.94.
Release 0.4.0 had 0.75.

**Cause.** Since [W51](W51-dot-search-misses-long-embeddings.md), `measureBeam` rejected a traversal if the longest embedding's excess product was above half the range
from the beam to the far slots. An embedding in a neighboring cluster needs a much smaller excess to be a result, and the traversal does not reach it.

**Fix.** The excess is compared with the range of the beam itself, which is all that an embedding just outside the beam has to gain.

**Test.** `TestDotSearchFindsSlightlyLongerEmbeddings` has 0.76 and 0.94 without the fix. The script that showed the bug reports 0.998.
In the index, lengths from 1.005 to 1.5 gave at least 0.988, with and without cells, at an `ef` of 64 and 256.

**Cost.** W51's cost now starts at a smaller excess: searches scan cells, or every match on a node without cells. In these data, that was so for 31% of the queries
with equal lengths (32% before), 95% with an excess of 2% (68%), and all from 5% (55% to 96%).
