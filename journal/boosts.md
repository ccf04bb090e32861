# Boosts inside each node's search

A boost multiplies a score by up to 101, so a rerank of a fixed window of the unboosted order misses most results.
Package `boost` has the formula once. The indexes apply it to their columns, and the coordinator to each validated record.
