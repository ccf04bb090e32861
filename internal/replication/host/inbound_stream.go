package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// messageStreamName carries the version of the stream's format.
const messageStreamName = "raft.v1"

var (
	errHostStopped   = errors.New("the Raft host has stopped on this node")
	errOutdatedEpoch = errors.New("another epoch of the sender's log was witnessed after the handshake")
)

func discardData([]byte) error { return nil }

// inboundStream lets only a peer's newest stream deliver frames, so that no
// frame of its previous process is counted after the handshake with its next.
type inboundStream struct {
	mutex      sync.Mutex
	generation uint64
	abort      func()
	// storedEpoch is the peer's last epoch that StoreEpoch has made durable.
	storedEpoch    atomic.Uint64
	isStoringEpoch atomic.Bool
	// hasNewFrame is cleared by peer.checkCalls.
	hasNewFrame atomic.Bool
}

func (s *inboundStream) replaceStream(abort func()) (generation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.abort()
	s.abort = abort
	s.generation++
	return s.generation
}

// serveMessageStream runs receiveMessages on a goroutine that Close waits for.
func (h *Host) serveMessageStream(_ context.Context, sender transport.NodeID, stream *transport.Stream) error {
	result := make(chan error, 1)
	if !h.tasks.Start(func(context.Context) { result <- h.receiveMessages(sender, stream) }) {
		return errHostStopped
	}
	return <-result
}

// receiveMessages serves a peer's message stream. The peer sends nothing until
// it has compared the handshake with its log, so every stamp and message here
// comes from a disk that holds all that this node has counted.
func (h *Host) receiveMessages(sender transport.NodeID, stream *transport.Stream) error {
	defer context.AfterFunc(h.ctx, stream.Close)()
	inbound := h.peers.getInbound(sender)
	generation := inbound.replaceStream(stream.Close)
	reply := handshake{h.log.GetWitnessedStamp(uint64(sender)), h.log.GetLastEntries()}
	err := stream.Send(nil, reply.encode())

	visitStamp := func(stamp wal.Stamp) { h.log.WitnessStamp(uint64(sender), stamp) }
	visit := func(incoming message) {
		if h.acceptsMessages(incoming.group) {
			h.dispatchMessage(sender, incoming)
		}
	}
	consume := func(frame []byte) error {
		defer h.startRound() // It also sends the replies to the frame.
		inbound.mutex.Lock()
		defer inbound.mutex.Unlock()
		if inbound.generation != generation {
			return errHostStopped
		}
		if err := h.checkNotBanned(sender); err != nil {
			return err
		}
		if !h.acceptsSender(sender) {
			return nil
		}
		// Another process with the sender's node ID may have stored its epoch since the handshake.
		if witnessed := h.log.GetWitnessedStamp(uint64(sender)); witnessed != reply.witnessed && !hasEpoch(frame, witnessed.Epoch) {
			return errOutdatedEpoch
		}
		inbound.hasNewFrame.Store(true)
		err := decodeFrame(frame, visitStamp, visit)
		if err != nil {
			h.config.Logger.Warn("closing a peer's Raft stream", "peer", sender, "error", err)
		}
		return err
	}
	for err == nil {
		err = stream.ReceiveOrSkip(h.inboundFrames, consume) // Raft repeats what is lost.
	}
	inbound.mutex.Lock()
	defer inbound.mutex.Unlock()
	if inbound.generation == generation {
		for _, g := range h.listGroups() {
			g.stepAndFlush(replica.StreamClosed{Node: sender})
		}
	}
	return err
}
