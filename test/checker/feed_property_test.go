package checker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

// mutationTarget holds one random element of each kind from a history, or a detached one if it has none.
type mutationTarget struct {
	random *rand.Rand
	page   *FeedPage
	// index is that of change in page.
	index         int
	change, other *Change
	write         *Write
	read          *Read
	purge         *Purge
	offset        time.Duration
}

func chooseTarget(random *rand.Rand, history *History) mutationTarget {
	m := mutationTarget{
		random: random, page: &FeedPage{Changes: []Change{{}}}, other: &Change{},
		write: &Write{Kind: Delete, Attempts: []Attempt{{}}}, read: &Read{Records: []Record{{}}}, purge: &Purge{},
		offset: time.Duration(random.Int64N(int64(20*time.Second))) - 10*time.Second,
	}
	for _, i := range random.Perm(len(history.Feeds[0].Pages)) {
		if page := &history.Feeds[0].Pages[i]; len(page.Changes) > 0 {
			if m.page = page; m.other.ID == "" || random.IntN(2) == 0 {
				m.other = &page.Changes[random.IntN(len(page.Changes))]
			}
		}
	}
	m.index = random.IntN(len(m.page.Changes))
	m.change = &m.page.Changes[m.index]
	if len(history.Writes) > 0 {
		m.write = chooseOne(random, history.Writes...)
	}
	if len(history.Reads) > 0 {
		m.read = &history.Reads[random.IntN(len(history.Reads))]
	}
	if len(history.Purges) > 0 {
		m.purge = chooseOne(random, history.Purges...)
	}
	return m
}

func (m mutationTarget) shiftCall(call *Call) {
	call.Start, call.End = call.Start+m.offset, call.End+m.offset
}

func (m mutationTarget) insertChange(write *Write) {
	_, change := computeChange(m.change.Record, write, m.change.Version+versionStride/2)
	m.page.Changes = slices.Insert(m.page.Changes, m.index+1, change)
}

var mutations = map[string]func(mutationTarget){
	"drop a change":    func(m mutationTarget) { m.page.Changes = slices.Delete(m.page.Changes, m.index, m.index+1) },
	"repeat a change":  func(m mutationTarget) { m.page.Changes = append(m.page.Changes, *m.other) },
	"swap two changes": func(m mutationTarget) { *m.change, *m.other = *m.other, *m.change },
	"insert a change":  func(m mutationTarget) { m.insertChange(m.write) },
	"insert a delete":  func(m mutationTarget) { m.insertChange(&Write{Kind: Delete}) },
	"increase a version": func(m mutationTarget) {
		m.change.Version += chooseOne[uint64](m.random, versionStride/4, versionStride)
	},
	"replace a change": func(m mutationTarget) { _, *m.change = computeChange(m.other.Record, m.write, m.change.Version) },
	"refuse a write":   func(m mutationTarget) { m.write.Attempts = []Attempt{{Call: Call{Code: Unavailable}}} },
	"refuse a purge":   func(m mutationTarget) { m.purge.Code, m.purge.DoneAt = Unavailable, 0 },
	"finish a purge":   func(m mutationTarget) { m.purge.Code, m.purge.DoneAt = "", m.purge.End+1 },
	"read no record":   func(m mutationTarget) { m.read.Records[0] = Record{ID: simulatedID} },
	"shift a read":     func(m mutationTarget) { m.shiftCall(&m.read.Call) },
	"shift a write": func(m mutationTarget) {
		for i := range m.write.Attempts {
			m.shiftCall(&m.write.Attempts[i].Call)
		}
	},
	"shift a purge": func(m mutationTarget) {
		if m.shiftCall(&m.purge.Call); m.purge.DoneAt != 0 {
			m.purge.DoneAt += m.offset
		}
	},
}

func TestFeedCheckAgreesWithOracle(t *testing.T) {
	testtier.RequireIntegration(t)
	const seedCount = 4000
	names, rejectedCounts := slices.Sorted(maps.Keys(mutations)), map[string]int{}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := simulateHistory(random, 4+random.IntN(5), 0)
		require.True(t, isValidHistory(history), "seed %d", seed)
		require.Empty(t, Check(history), "seed %d", seed)

		name := chooseOne(random, names...)
		mutations[name](chooseTarget(random, history))
		if violations := Check(history); len(violations) > 0 {
			require.False(t, isValidHistory(history), "seed %d, mutation %q: %v", seed, name, violations)
			rejectedCounts[name]++
			continue
		}
		require.True(t, isValidHistory(history), "seed %d, mutation %q: Check accepts an invalid history", seed, name)
	}
	require.Len(t, rejectedCounts, len(mutations), "each mutation must make some history invalid")
}

// An exponential search would end in a violation, after linearizationTimeout.
func TestFeedWithManyUnknownWrites(t *testing.T) {
	require.Empty(t, checkScript(func(s *script) {
		changes := []Change{{Record: recordA, IsEmbeddingChanged: true}}
		for version := uint64(2); version < 200; version += 2 {
			s.addWrite(Write{Kind: Put, ID: "a", Content: expensive}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Delete, ID: "a"}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Delete, ID: "a"}, NoResponse, 0, false)
			s.addWrite(Write{Kind: Put, ID: "a", Content: cheap}, "", version+1, false)
			changes = append(changes, Change{Record: Record{ID: "a", Version: version}, IsDeleted: true},
				Change{Record: Record{ID: "a", Version: version + 1, Content: cheap}, IsEmbeddingChanged: true})
		}
		s.addRead(changes[len(changes)-1].Record)
		s.addFeed(changes...)
	}))
}
