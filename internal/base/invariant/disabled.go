//go:build !invariants

package invariant

// Expensive guards the checks that cost too much for a release. The build tag "invariants" sets it.
const Expensive = false
