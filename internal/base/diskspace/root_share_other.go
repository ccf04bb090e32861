//go:build !linux

package diskspace

func readShareAttribute(uintptr) int64 { return 0 }

func writeShareAttribute(uintptr, int64) {}
