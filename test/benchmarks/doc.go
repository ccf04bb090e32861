// Package benchmarks measures single features on a cluster of three node processes. LAGBOUND_BINARY selects another
// build for the nodes. `lagbound bench` measures whole workloads.
package benchmarks
