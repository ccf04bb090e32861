// Package faults tests the promises in docs/reference/guarantees.md on real node processes,
// under load and injected faults. It has only tests.
package faults
