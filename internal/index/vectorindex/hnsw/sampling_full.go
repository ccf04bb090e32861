//go:build !sampledgraph

package hnsw

// LinkDivisor is 1, because the graph links every slot. See sampling_sampled.go.
const LinkDivisor = 1
