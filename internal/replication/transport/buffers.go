package transport

import (
	"slices"
	"sync"

	"google.golang.org/grpc/mem"
)

// bufferSizes are finer than those of gRPC's default pool, which takes 1 MiB for any message above 32 KiB.
var bufferSizes = [...]int{
	512, 2 << 10, 4 << 10, 8 << 10, 32 << 10, 64 << 10, 128 << 10, 256 << 10, 512 << 10, 1 << 20, 2 << 20,
}

// BufferPool holds the buffers of frames. Unlike gRPC's pools, it does not clear them, because each user overwrites them.
var BufferPool mem.BufferPool = &bufferPool{}

type bufferPool struct {
	// The last element has the buffers above every size class.
	classes [len(bufferSizes) + 1]sync.Pool
}

func (p *bufferPool) Get(size int) *[]byte {
	class, _ := slices.BinarySearch(bufferSizes[:], size)
	if buffer, exists := p.classes[class].Get().(*[]byte); exists && cap(*buffer) >= size {
		*buffer = (*buffer)[:size]
		return buffer
	}
	capacity := size
	if class < len(bufferSizes) {
		capacity = bufferSizes[class]
	}
	return new(make([]byte, size, capacity))
}

func (p *bufferPool) Put(buffer *[]byte) {
	class, _ := slices.BinarySearch(bufferSizes[:], cap(*buffer))
	p.classes[class].Put(buffer)
}
