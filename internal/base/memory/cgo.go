//go:build cgo

package memory

// With cgo available, Pebble allocates its memtables and cache with the C
// allocator, which the Go runtime's memory limit does not see.
const isPebbleOffHeap = true
