//go:build sampledgraph

package hnsw

// LinkDivisor slots share one that has edges, and searches find the others through the cells. That makes writes
// cheaper. It is off because it makes searches costlier, and is for catalogs with many more writes than searches.
// The build cannot use the checkpoints of another. See journal/sampled-graph.md.
const LinkDivisor = 16
