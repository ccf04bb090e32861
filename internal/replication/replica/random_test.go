package replica

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

var seedCount = flag.Uint64("seed-count", 40, "number of seeds of TestRandomSchedules")

// schedule delivers the effects of a group's replicas in any order that their contract allows.
// A seed does not fix the library's election timeouts.
type schedule struct {
	random   *rand.Rand
	drivers  []*driver
	inFlight []Outgoing
	// leaders is keyed by term, and appliedTerms by index.
	leaders      map[uint64]*Replica
	appliedTerms map[uint64]uint64
}

// deliverMessage reorders, loses and repeats messages.
func (s *schedule) deliverMessage() {
	index := s.random.IntN(len(s.inFlight))
	m := s.inFlight[index]
	if s.random.IntN(20) > 0 {
		s.inFlight = slices.Delete(s.inFlight, index, index+1)
	}
	if d := s.drivers[m.Node-1]; s.random.IntN(10) > 0 {
		require.True(d, m.IsValid(), "%+v", m)
		d.step(Received{Sender: transport.NodeID(m.Raft.GetFrom()), Message: m.Message})
	}
}

func (s *schedule) applyEntries(d *driver) {
	first := d.state.Index + 1
	d.applyEntries()
	for _, entry := range d.log.readEntries(first, d.state.Index+1) {
		id := getEntryID(entry)
		s.appliedTerms[id.Index] = cmp.Or(s.appliedTerms[id.Index], id.Term)
		require.Equal(d, s.appliedTerms[id.Index], id.Term, "term of applied entry %d", id.Index)
	}
}

func (s *schedule) takeStep() {
	d := s.drivers[s.random.IntN(len(s.drivers))]
	switch choice := s.random.IntN(200); {
	case choice < 2:
		d.crash()
	case choice < 8:
		d.step(HandOver{})
	case choice < 20:
		d.step(Propose{Data: []byte("command")})
	case choice < 30:
		s.applyEntries(d)
	case choice < 60:
		d.advanceTicks(1)
	case choice < 85 && len(d.pending.Writes) > 0:
		d.syncOneWrite()
	case len(s.inFlight) > 0:
		s.deliverMessage()
	}
	for _, d := range s.drivers {
		s.inFlight, d.pending.Messages = append(s.inFlight, d.pending.Messages...), nil
		status := d.replica.GetStatus()
		if status.IsLeader {
			s.leaders[status.Term] = cmp.Or(s.leaders[status.Term], d.replica)
		}
		if status.IsFenced || (status.IsLeader && s.leaders[status.Term] != d.replica) {
			d.Fatalf("the replica is fenced, or the second leader of its term: %+v", status)
		}
	}
}

func TestRandomSchedules(t *testing.T) {
	appliedCount := 0
	for seed := range *seedCount {
		s := schedule{random: rand.New(rand.NewPCG(seed, 0)), leaders: map[uint64]*Replica{}, appliedTerms: map[uint64]uint64{}}
		voterCount := int(seed%5) + 1
		for i := range voterCount {
			s.drivers = append(s.drivers, newDriver(t, transport.NodeID(i+1), voterCount))
		}
		for range 10_000 {
			s.takeStep()
		}
		appliedCount += len(s.appliedTerms)
	}
	require.Greater(t, appliedCount, 10*int(*seedCount))
}
