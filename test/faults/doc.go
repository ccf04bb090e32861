// Package faults tests the promises in docs/guarantees.md on real node processes,
// under load and injected faults. It has only tests.
package faults
