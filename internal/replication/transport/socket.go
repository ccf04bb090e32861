package transport

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A socket is closed if the peer accepts no drainChunkBytes within stallTimeout.
	drainChunkBytes = 64 << 10
	stallTimeout    = 3 * time.Second
)

// socket is a connection whose Write never blocks. Usually the caller's own
// system call sends everything, which saves waking a writer goroutine. What the
// kernel does not accept is the backlog, which a goroutine sends. Its callers bound it.
type socket struct {
	net.Conn
	// raw is nil if the connection has no file descriptor.
	raw          syscall.RawConn
	backlogBytes atomic.Int64

	mutex sync.Mutex
	queue []queuedData
	// drained is nil without a backlog, and is closed when the backlog ends.
	drained chan struct{}
	err     error
}

// queuedData is a part of the backlog, or the reservation of the parts before it.
type queuedData struct {
	data []byte
	reservation
}

func newSocket(connection net.Conn) *socket {
	return &socket{Conn: connection, raw: getRawConnection(connection)}
}

func getRawConnection(connection net.Conn) syscall.RawConn {
	if tcp, ok := connection.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sentBytes := 0
	if s.err == nil && s.drained == nil && s.raw != nil {
		sentBytes, s.err = s.writeWithoutBlocking(data)
	}
	if s.err != nil {
		return 0, errors.Join(s.err, s.Close())
	}
	if sentBytes < len(data) {
		s.queue = append(s.queue, queuedData{data: slices.Clone(data[sentBytes:])})
		s.backlogBytes.Add(int64(len(data) - sentBytes))
		if s.drained == nil {
			s.drained = make(chan struct{})
			go s.drainBacklog()
		}
	}
	return len(data), nil
}

// releaseAfterBacklog releases reserved once the bytes written so far have left the backlog.
func (s *socket) releaseAfterBacklog(reserved reservation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drained == nil {
		reserved.release()
	} else {
		s.queue = append(s.queue, queuedData{reservation: reserved})
	}
}

func (s *socket) writeWithoutBlocking(data []byte) (sentBytes int, err error) {
	var writeErr error
	err = s.raw.Write(func(descriptor uintptr) bool {
		sentBytes, writeErr = syscall.Write(int(descriptor), data)
		return true
	})
	if err == nil && !errors.Is(writeErr, syscall.EAGAIN) && !errors.Is(writeErr, syscall.EINTR) {
		err = writeErr
	}
	return max(sentBytes, 0), err
}

func (s *socket) drainBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) > 0 {
		next := s.queue[0]
		s.queue[0], s.queue = queuedData{}, s.queue[1:]
		if s.err == nil && len(next.data) > 0 {
			s.mutex.Unlock()
			err := s.writeChunks(next.data)
			s.mutex.Lock()
			if err != nil && s.err == nil {
				s.err = errors.Join(err, s.Close())
			}
		}
		s.backlogBytes.Add(-int64(len(next.data)))
		next.release()
	}
	close(s.drained)
	s.queue, s.drained = nil, nil
}

func (s *socket) writeChunks(data []byte) error {
	for chunk := range slices.Chunk(data, drainChunkBytes) {
		if err := s.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		if _, err := s.Conn.Write(chunk); err != nil {
			return err
		}
	}
	return s.SetWriteDeadline(time.Time{})
}

func (s *socket) waitUntilDrained() {
	s.mutex.Lock()
	drained := s.drained
	s.mutex.Unlock()
	if drained != nil {
		<-drained
	}
}
