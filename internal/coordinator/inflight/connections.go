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

// GetConnectionLimit returns how many connections of connectionBytes each, before
// TLS, take as much memory as budgetBytes.
func GetConnectionLimit(budgetBytes, connectionBytes int64, hasTLS bool) int {
	if hasTLS {
		connectionBytes += tlsConnectionBytes
	}
	return int(budgetBytes / connectionBytes)
}

type connectionSet struct {
	maxCount int

	mutex       sync.Mutex
	open        map[*Connection]struct{}
	waiterCount int
	// closingCount counts evicted connections that still hold their buffers.
	closingCount   int
	lastStarvation time.Time
	// waitMutex queues the waiters, so that only one polls.
	waitMutex sync.Mutex
}

// Connection is an open client connection. While it has no request in progress,
// it may be closed to make room for a new one.
type Connection struct {
	set    *connectionSet
	closer io.Closer
	// set.mutex guards these fields.
	requestCount int
	idleSince    time.Time
	isClosing    bool
}

// AddConnection registers a connection. At the limit it closes the one that has
// been idle longest, waiting for one if needed. It returns nil if that fails.
func (l *Limiter) AddConnection(closer io.Closer) *Connection {
	set := &l.connections
	connection := &Connection{set: set, closer: closer}
	if connection.tryAdd() {
		return connection
	}
	defer set.addWaiters(-1)
	if set.addWaiters(1) > set.maxCount {
		return nil
	}
	startedAt := time.Now()
	set.waitMutex.Lock()
	defer set.waitMutex.Unlock()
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
	set := &l.connections
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(set.open) >= set.maxCount && (class == Write || time.Since(set.lastStarvation) < starvationDuration)
}

func (s *connectionSet) recordStarvation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastStarvation = time.Now()
}

func (s *connectionSet) addWaiters(delta int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiterCount += delta
	return s.waiterCount
}

func (c *Connection) tryAdd() bool {
	var evicted *Connection
	c.set.mutex.Lock()
	if len(c.set.open) >= c.set.maxCount && c.set.closingCount < maxClosingCount {
		if evicted = c.set.findEvictableLocked(); evicted != nil {
			delete(c.set.open, evicted)
			evicted.isClosing = true
			c.set.closingCount++
		}
	}
	hasSlot := len(c.set.open) < c.set.maxCount
	if hasSlot {
		c.idleSince = time.Now()
		c.set.open[c] = struct{}{}
	}
	c.set.mutex.Unlock()
	if evicted != nil {
		// An error means that the connection is already closed.
		_ = evicted.closer.Close()
	}
	return hasSlot
}

func (s *connectionSet) findEvictableLocked() (oldest *Connection) {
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
	delete(c.set.open, c)
	if c.isClosing {
		c.isClosing = false
		c.set.closingCount--
	}
}
