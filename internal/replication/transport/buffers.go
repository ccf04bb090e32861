package transport

import (
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
)

// bufferSizes are finer than those of gRPC's default pool, which takes 1 MiB for any message above 32 KiB.
var bufferSizes = [...]int{512, 2 << 10, 4 << 10, 8 << 10, 32 << 10, 64 << 10, 128 << 10, 256 << 10, 512 << 10, 1 << 20, 2 << 20}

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

// burstBytes is what a stream reads at once after a read has filled its own small buffer.
const burstBytes = 64 << 10

// timedReader records when its latest read of source returned. Every request read so far began before that time.
type timedReader struct {
	source   io.Reader
	lastRead time.Time
	// hasMore says that the latest read of source filled its buffer.
	hasMore bool
	// unread is the rest of burst, which is nil if that is empty.
	burst  *[]byte
	unread []byte
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	if r.burst == nil {
		// A larger buffer is for the rest of one frame, so filling it says nothing about further ones.
		if isLarge := len(buffer) > readBufferBytes; isLarge || !r.hasMore {
			count, err := r.readSource(buffer)
			r.hasMore = r.hasMore && !isLarge
			return count, err
		}
		r.burst = BufferPool.Get(burstBytes)
		count, err := r.readSource(*r.burst)
		if r.unread = (*r.burst)[:count]; count == 0 {
			r.releaseBurst()
			return 0, err // A connection repeats an error that follows data.
		}
	}
	count := copy(buffer, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		r.releaseBurst()
	}
	return count, nil
}

func (r *timedReader) readSource(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.lastRead, r.hasMore = time.Now(), count == len(buffer)
	return count, err
}

func (r *timedReader) releaseBurst() {
	BufferPool.Put(r.burst)
	r.burst, r.unread = nil, nil
}
