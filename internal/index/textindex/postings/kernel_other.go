//go:build !amd64

package postings

import "unsafe"

var instructionSets []instructionSet

func prefetchRange(unsafe.Pointer, int) {}
