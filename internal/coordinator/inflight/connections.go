package inflight

import (
	"io"
	"sync"
	"time"
)

const (
	// minIdleDuration protects a connection whose next request is on its way.
	minIdleDuration = 250 * time.Millisecond
	maxClosingCount = 32
	// A new connection waits this long for a slot.
	maxConnectionWait = 3 * time.Second
	// After a wait of starvationWait, readers give up slots for starvationDuration.
	starvationWait         = time.Second
	starvationDuration     = 5 * time.Second
	connectionPollInterval = 2 * time.Millisecond
)

// tlsConnectionBytes is the record buffers that crypto/tls keeps for a connection
// after a large transfer, as measured in journal/security.md.
const tlsConnectionBytes = 48 << 10

// GetConnectionBytes returns the memory of a connection that takes plaintextBytes without TLS.
func GetConnectionBytes(plaintextBytes int64, hasTLS bool) int64 {
	if hasTLS {
		return plaintextBytes + tlsConnectionBytes
	}
	return plaintextBytes
}

// ConnectionSet bounds the memory and the descriptors of the client connections of all servers.
type ConnectionSet struct {
	maxBytes                 int64
	maxCount, maxWaiterCount int

	mutex     sync.Mutex
	open      map[*Connection]struct{}
	openBytes int64
	// closingCount counts evicted connections that still hold their buffers.
	closingCount   int
	lastStarvation time.Time
}

// NewConnectionSet returns a set whose connections take at most maxBytes, and at most
// descriptorCount sockets together with those that wait for a slot.
func NewConnectionSet(maxBytes int64, descriptorCount int) *ConnectionSet {
	// A waiter holds only a goroutine, so this adds about a tenth to maxBytes.
	const bytesPerWaiter = 64 << 10
	maxWaiterCount := min(int(maxBytes/bytesPerWaiter), descriptorCount/4)
	return &ConnectionSet{
		maxBytes: maxBytes, maxCount: descriptorCount - maxWaiterCount, maxWaiterCount: max(maxWaiterCount, 1),
		open: map[*Connection]struct{}{},
	}
}

func (s *ConnectionSet) hasRoomLocked(size int64) bool {
	return len(s.open) < s.maxCount && s.openBytes+size <= s.maxBytes
}

func (s *ConnectionSet) removeLocked(connection *Connection) {
	if _, isOpen := s.open[connection]; isOpen {
		delete(s.open, connection)
		s.openBytes -= connection.size
	}
}

// Connection is an open client connection. While it has no request in progress,
// it may be closed to make room for a new one.
type Connection struct {
	set    *ConnectionSet
	closer io.Closer
	size   int64
	// set.mutex guards these fields.
	requestCount int
	idleSince    time.Time
	isClosing    bool
}

// AddConnection registers a connection. At the limit it closes the one that has
// been idle longest, waiting for one if needed. It returns nil if that fails.
func (l *Limiter) AddConnection(closer io.Closer) *Connection {
	set := l.connections
	connection := &Connection{set: set, closer: closer, size: l.connectionBytes}
	if connection.tryAdd() {
		return connection
	}
	defer l.connectionWaiterCount.Add(-1)
	if int(l.connectionWaiterCount.Add(1)) > set.maxWaiterCount {
		return nil
	}
	startedAt := time.Now()
	l.connectionWaitMutex.Lock()
	defer l.connectionWaitMutex.Unlock()
	for !connection.tryAdd() {
		if waited := time.Since(startedAt); waited > maxConnectionWait {
			return nil
		} else if waited > starvationWait {
			set.recordStarvation()
		}
		l.recordShortage()
		time.Sleep(connectionPollInterval)
	}
	return connection
}

// ShouldCloseAfter reports whether a connection should give up its slot after a
// request of class. Writers do so at the limit, and others only if that is not enough.
func (l *Limiter) ShouldCloseAfter(class Class) bool {
	set := l.connections
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return !set.hasRoomLocked(l.connectionBytes) && (class.isMutation() || time.Since(set.lastStarvation) < starvationDuration)
}

func (s *ConnectionSet) recordStarvation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastStarvation = time.Now()
}

func (c *Connection) tryAdd() bool {
	var evicted []*Connection
	set := c.set
	set.mutex.Lock()
	for !set.hasRoomLocked(c.size) && set.closingCount < maxClosingCount {
		oldest := set.findEvictableLocked()
		if oldest == nil {
			break
		}
		set.removeLocked(oldest)
		oldest.isClosing = true
		set.closingCount++
		evicted = append(evicted, oldest)
	}
	hasSlot := set.hasRoomLocked(c.size)
	if hasSlot {
		c.idleSince = time.Now()
		set.open[c] = struct{}{}
		set.openBytes += c.size
	}
	set.mutex.Unlock()
	for _, connection := range evicted {
		// An error means that the connection is already closed.
		_ = connection.closer.Close()
	}
	return hasSlot
}

func (s *ConnectionSet) findEvictableLocked() (oldest *Connection) {
	cutoff := time.Now().Add(-minIdleDuration)
	for connection := range s.open {
		if connection.requestCount == 0 && connection.idleSince.Before(cutoff) {
			oldest, cutoff = connection, connection.idleSince
		}
	}
	return oldest
}

// BeginRequest protects the connection from eviction until EndRequest.
func (c *Connection) BeginRequest() {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	c.requestCount++
}

// EndRequest undoes one BeginRequest.
func (c *Connection) EndRequest() {
	now := time.Now()
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	c.requestCount--
	c.idleSince = now
}

// Remove frees the slot of a closed connection. Further calls do nothing.
func (c *Connection) Remove() {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	c.set.removeLocked(c)
	if c.isClosing {
		c.isClosing = false
		c.set.closingCount--
	}
}
