# W81: under `dot`, a few embeddings that are 1.25 to 1.5 times as long lower recall

**Found by** a model tester of vector search.

**How it showed.** One node took 40,000 unit embeddings of 64 dimensions, in 200 clusters of 10 topics, and 50 of length 1.5 from the same clusters.
Queries from those clusters had a recall@10 of 0.78 to 0.83, and 1.000 with `exact`. Lengths of 1 or 1.8 gave 1.000, and 200 embeddings of length 1.25 gave 0.94.
Release 0.4.0 had 0.75. [The script](../test/knownbugs/scripts/w81_dot_search_misses_boosted_embeddings.py) shows it.

**Cause.** Since [W51](bug-W51-dot-search-misses-long-embeddings.md), `measureBeam` rejects a traversal if the longest embedding's excess product is above half the range
from the beam to the far slots. An embedding in a neighboring cluster needs a much smaller excess to be a result, and the traversal does not reach it.
One further, much longer embedding makes the same searches scan cells, with a recall of 1.000.
