//go:build !cgo

package memory

const isPebbleOffHeap = false
