package builder

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// unindexedChunkOverheadBytes is the size of an unindexedChunk beside its data.
	unindexedChunkOverheadBytes = 96
	// A chunk below minUnindexedChunkBytes is copied into the next, so that frequent
	// queries do not leave a chunk for every few changes.
	minUnindexedChunkBytes = 4 << 10
	// Every change of a chunk starts below maxUnindexedChunkBytes.
	maxUnindexedChunkBytes = 1 << offsetBits
	offsetBits             = 16
)

// unindexedChunk holds the key and length-prefixed fields of each of a shard's changes
// above after and up to last, except deletes. Only referenceCount changes.
type unindexedChunk struct {
	after, last uint64
	data        []byte
	// entries has an element for each change in data.
	entries []unindexedEntry
	// referenceCount counts the cache and the queries that hold the chunk. The
	// cache's mutex guards it.
	referenceCount int
}

// unindexedEntry has a change's offset in its chunk in the low offsetBits. The other bits are its signature:
// a Bloom filter of its field values, with which a query skips most changes without decoding them.
type unindexedEntry uint64

func (e unindexedEntry) includesAny(signatures []uint64) bool {
	for _, signature := range signatures {
		if signature&^uint64(e) == 0 {
			return true
		}
	}
	return false
}

func (c *unindexedChunk) getSize() int {
	const entryBytes = 8
	return cap(c.data) + entryBytes*cap(c.entries) + unindexedChunkOverheadBytes
}

func (c *unindexedChunk) readChange(entry unindexedEntry) (record.Key, record.Fields) {
	decoder := wire.NewDecoder(c.data[entry%maxUnindexedChunkBytes:])
	return record.ReadKey(&decoder), decoder.ReadBytes()
}

// UnindexedCache holds the fields of changes that are logged but not yet indexed, so
// that a field query can merge them instead of waiting for the builder. Queries fill
// it from the change log. It is safe for concurrent use.
type UnindexedCache struct {
	maxBytes int

	mutex sync.Mutex
	// chunks has consecutive chunks for each feed.
	chunks map[*Feed][]*unindexedChunk
	// size includes the evicted chunks that queries still hold.
	size int
	// buffer and entries hold the chunk that is being loaded.
	buffer  []byte
	entries []unindexedEntry
}

// NewUnindexedCache returns a cache of maxBytes.
func NewUnindexedCache(maxBytes int) *UnindexedCache {
	return &UnindexedCache{maxBytes: maxBytes, chunks: map[*Feed][]*unindexedChunk{}}
}

// UnindexedChanges is one query's share of an UnindexedCache.
type UnindexedChanges struct {
	cache  *UnindexedCache
	chunks []*unindexedChunk
}

// NewChanges returns an empty set of changes. The caller must call its Release.
func (c *UnindexedCache) NewChanges() *UnindexedChanges { return &UnindexedChanges{cache: c} }

// Release empties the set, and returns its memory to the cache.
func (u *UnindexedChanges) Release() {
	if len(u.chunks) == 0 {
		return
	}
	u.cache.mutex.Lock()
	defer u.cache.mutex.Unlock()
	for _, chunk := range u.chunks {
		u.cache.releaseChunkLocked(chunk)
	}
	u.chunks = nil
}

func (c *UnindexedCache) releaseChunkLocked(chunk *unindexedChunk) {
	if chunk.referenceCount--; chunk.referenceCount == 0 {
		c.size -= chunk.getSize()
	}
}

// Include adds the changes of feed up to sequence that a later read of the index may
// lack. It reports false if the caller must wait for the index instead.
func (u *UnindexedChanges) Include(feed *Feed, sequence uint64) (bool, error) {
	if feed.GetProgress().Watermark >= sequence {
		return true, nil
	}
	c := u.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictIndexedLocked()
	from := feed.getPosition()
	if !from.isReady || from.state.Sequence < sequence {
		return false, nil
	}
	if isLoaded, err := c.loadLocked(feed, from, sequence); !isLoaded {
		return false, err
	}
	for _, chunk := range c.chunks[feed] {
		if chunk.after < sequence {
			chunk.referenceCount++
			u.chunks = append(u.chunks, chunk)
		}
	}
	return true, nil
}

// evictIndexedLocked drops the chunks that the index holds, and all chunks of a feed
// that is not ready or whose watermark has moved back.
func (c *UnindexedCache) evictIndexedLocked() {
	for feed, chunks := range c.chunks {
		progress := feed.GetProgress()
		isValid := progress.Ready && chunks[0].after <= progress.Watermark
		for len(chunks) > 0 && (!isValid || chunks[0].last <= progress.Watermark) {
			c.releaseChunkLocked(chunks[0])
			chunks[0], chunks = nil, chunks[1:]
		}
		if c.chunks[feed] = chunks; len(chunks) == 0 {
			delete(c.chunks, feed)
		}
	}
}

// loadLocked extends the chunks of feed, and reports whether they cover the changes
// from the watermark up to sequence.
func (c *UnindexedCache) loadLocked(feed *Feed, from position, sequence uint64) (bool, error) {
	after := from.watermark
	if chunks := c.chunks[feed]; len(chunks) > 0 {
		if chunks[0].after > from.watermark {
			return false, nil
		}
		after = chunks[len(chunks)-1].last
	}
	err := feed.builder.config.Store.WithView(func(view *store.View) error {
		for after < sequence && c.size < c.maxBytes {
			chunks, chunk := c.chunks[feed], &unindexedChunk{after: after, referenceCount: 1}
			c.buffer, c.entries = c.buffer[:0], c.entries[:0]
			var replaced *unindexedChunk
			if i := len(chunks) - 1; i >= 0 && len(chunks[i].data) < minUnindexedChunkBytes {
				replaced, chunks = chunks[i], chunks[:i]
				chunk.after = replaced.after
				c.buffer, c.entries = append(c.buffer, replaced.data...), append(c.entries, replaced.entries...)
			}
			last, err := view.ScanChangeFields(from.state, after, func(change *store.Change) bool {
				if !change.Deleted {
					c.appendChangeLocked(change)
				}
				return len(c.buffer) < maxUnindexedChunkBytes
			})
			if err != nil {
				return err
			}
			if replaced != nil {
				c.releaseChunkLocked(replaced)
			}
			chunk.last, chunk.data, chunk.entries = last, slices.Clone(c.buffer), slices.Clone(c.entries)
			c.chunks[feed], c.size, after = append(chunks, chunk), c.size+chunk.getSize(), last
		}
		return nil
	})
	// The log may have been truncated below a watermark that has advanced meanwhile.
	if errors.Is(err, store.ErrChangesMissing) {
		return false, nil
	}
	return err == nil && after >= sequence, err
}

func (c *UnindexedCache) appendChangeLocked(change *store.Change) {
	entry := unindexedEntry(len(c.buffer))
	for _, value := range change.Fields.All() {
		entry |= unindexedEntry(computeSignature(value))
	}
	c.buffer, c.entries = wire.AppendBytes(append(c.buffer, change.Key[:]...), change.Fields), append(c.entries, entry)
}

// IterateCandidates yields the key and fields of each change that may match filter. They may include changes that
// are already indexed or were superseded, and keys that a split has moved to another shard.
func (u *UnindexedChanges) IterateCandidates(filter record.Filter) iter.Seq2[record.Key, record.Fields] {
	return func(yield func(record.Key, record.Fields) bool) {
		signatures := listSignatures(filter)
		for _, chunk := range u.chunks {
			for _, entry := range chunk.entries {
				if !entry.includesAny(signatures) {
					continue
				}
				if !yield(chunk.readChange(entry)) {
					return
				}
			}
		}
	}
}
