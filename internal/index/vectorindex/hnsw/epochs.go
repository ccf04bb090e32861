package hnsw

import "sync/atomic"

// readerEpochs counts the readers of the current and the previous epoch. The
// writer advances the epoch only after the previous one has no readers.
type readerEpochs struct {
	current atomic.Uint32
	counts  [2]atomic.Int64
}

func (r *readerEpochs) enter() uint32 {
	for {
		epoch := r.current.Load()
		r.counts[epoch%2].Add(1)
		if r.current.Load() == epoch {
			return epoch
		}
		r.leave(epoch)
	}
}

func (r *readerEpochs) leave(epoch uint32) { r.counts[epoch%2].Add(-1) }

func (r *readerEpochs) advance() { r.current.Add(1) }

func (r *readerEpochs) hasPreviousReaders() bool { return r.counts[(r.current.Load()+1)%2].Load() != 0 }
