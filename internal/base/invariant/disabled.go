//go:build !invariants && !simulation

package invariant

// Expensive guards the checks that cost too much for a release. The build tags "invariants" and "simulation" set it.
const Expensive = false
