// Package invariant reports states that only a bug in this program can cause.
// Bad input and damaged files are errors instead.
//
// The caller tests the condition, so that a check that passes allocates nothing:
//
//	if next <= previous {
//		invariant.Failf("sequence %d follows %d", next, previous)
//	}
package invariant

import "fmt"

// Prefix starts the message of every violation.
const Prefix = "invariant violated: "

// Failf panics with a formatted description of a violation.
func Failf(format string, arguments ...any) {
	panic(Prefix + fmt.Sprintf(format, arguments...))
}
