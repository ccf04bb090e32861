//go:build !amd64

package datalog

var hasAVX2 = false

const noAVX2Message = "AVX2 is not available on this architecture"

func findLargestMagnitudeAVX2([]byte) uint32 { panic(noAVX2Message) }

func packGroupsAVX2(_, _ []byte, _ uint64) (pairCount int) { panic(noAVX2Message) }

func unpackGroupsAVX2([]byte, uint64) { panic(noAVX2Message) }
