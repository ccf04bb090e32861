package datalog

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2

// findLargestMagnitudeAVX2 returns the bits of the largest magnitude in value, which has whole groups.
//
//go:noescape
func findLargestMagnitudeAVX2(value []byte) uint32

// packGroupsAVX2 packs the whole groups of value up to the first that has an exception, and returns their pair count.
// It overwrites two further bytes of output.
//
//go:noescape
func packGroupsAVX2(output, value []byte, bases uint64) (pairCount int)

// unpackGroupsAVX2 unpacks the groups at the start of value, which has their unpacked length.
//
//go:noescape
func unpackGroupsAVX2(value []byte, bases uint64)
