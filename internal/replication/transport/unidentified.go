package transport

import (
	"container/list"
	"net"
	"sync"
)

// maxUnidentifiedCount bounds the memory of connections that have sent no preface.
const maxUnidentifiedCount = 512

// unidentifiedSet holds the accepted connections that have sent no preface, oldest first.
// A peer sends its preface at once, so idle connections cannot keep it out.
type unidentifiedSet struct {
	mutex       sync.Mutex
	connections list.List
}

// add closes the oldest connection if the set then exceeds maxCount.
func (s *unidentifiedSet) add(connection net.Conn, maxCount int) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element := s.connections.PushBack(connection)
	if s.connections.Len() > maxCount {
		_ = s.connections.Remove(s.connections.Front()).(net.Conn).Close() // Fails only if already closed.
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.connections.Remove(element)
	}
}
