package checker

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	simulatedID = "a"
	// versionStride leaves unused versions between changes, as other ids of a shard do.
	versionStride = 100
	// maxPurgeCount is low because the search of an invalid history is exponential in the overlapping purges and puts.
	maxPurgeCount = 2
)

// simulation is a correct server of one id that records the history of random clients.
// Each operation takes effect at now, and its call extends up to maxLatency on each side.
type simulation struct {
	History
	random          *rand.Rand
	now, maxLatency time.Duration
	record          Record
	lastVersion     uint64
	changeLog       []Change
	cursor          int
	runningPurges   []*Purge
}

// simulateHistory returns a valid history with one feed, which is opened before the operation at openingIndex.
func simulateHistory(random *rand.Rand, operationCount, openingIndex int) *History {
	s := &simulation{random: random, record: Record{ID: simulatedID}, now: time.Minute}
	s.maxLatency = chooseOne(random, 400*time.Millisecond, 2*time.Second, 5*time.Second)
	for i := range operationCount {
		if i == openingIndex {
			s.Feeds, s.cursor = []*Feed{{Pages: []FeedPage{{Call: s.newCall("")}}}}, len(s.changeLog)
		}
		if s.now += time.Second; i == 0 {
			s.now += time.Minute
		}
		chooseOne(random, s.sendWrite, s.sendWrite, s.sendWrite, s.sendWrite, s.readKey, s.readPage,
			s.advancePurges, s.advancePurges)()
	}
	for isPending := random.IntN(4) > 0; isPending; {
		isPending = s.cursor < len(s.changeLog)
		s.now += 2 * s.maxLatency
		s.appendPage(s.newCall(""))
	}
	return &s.History
}

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s *simulation) drawLatency() time.Duration {
	return time.Duration(1 + s.random.Int64N(int64(s.maxLatency)))
}

func (s *simulation) newCall(code Code) Call {
	return Call{Start: s.now - s.drawLatency(), End: s.now + s.drawLatency(), Code: code}
}

// generateWrite draws from few values, so that several writes can explain one change.
func (s *simulation) generateWrite() *Write {
	write := &Write{ID: simulatedID, Kind: chooseOne(s.random, Put, Put, Put, Patch, Patch, Delete, Delete)}
	if write.Kind != Delete {
		write.Content = Content{
			ExpiresAt: chooseOne[int64](s.random, 1, 1, 2), Embedding: Embedding(s.random.IntN(2)),
			Payload: chooseOne(s.random, "x", "y"),
		}
	}
	if write.Kind == Patch {
		write.Parts = chooseOne(s.random, ExpiresAtPart, EmbeddingPart, PayloadPart, ExpiresAtPart|PayloadPart)
		write.IsUpsert = s.random.IntN(2) == 0
	}
	if s.random.IntN(4) == 0 {
		write.IfVersion = new(chooseOne(s.random, 0, s.record.Version, s.record.Version, s.lastVersion))
	}
	return write
}

func (s *simulation) sendWrite() {
	write, attempt := s.generateWrite(), Attempt{Call: s.newCall("")}
	s.Writes = append(s.Writes, write)
	if s.random.IntN(5) == 0 {
		write.Attempts = []Attempt{{Call: s.newCall(chooseOne(s.random, NoResponse, OutcomeUnknown, Unavailable))}}
		return
	}
	if attempt.Code = evaluateCondition(s.record, write); attempt.Code == "" {
		attempt.Found = s.record.Version != 0
		s.commitWrite(write)
		attempt.Version = s.lastVersion
	}
	timedOut := Attempt{Call: Call{Start: attempt.Start - 2 - s.drawLatency(), End: attempt.Start - 1, Code: NoResponse}}
	retry := attempt
	retry.Start, retry.End = attempt.End+1, attempt.End+1+s.drawLatency()
	write.Attempts = chooseOne(s.random, []Attempt{attempt}, []Attempt{timedOut}, []Attempt{timedOut},
		[]Attempt{timedOut, attempt})
	if attempt.Code == "" && s.random.IntN(5) == 0 {
		write.Attempts = []Attempt{chooseOne(s.random, attempt, timedOut), retry}
	}
}

func (s *simulation) commitWrite(write *Write) {
	if s.lastVersion += versionStride; write.Kind != Delete || s.record.Version != 0 {
		var change Change
		s.record, change = computeChange(s.record, write, s.lastVersion)
		s.changeLog = append(s.changeLog, change)
	}
}

func (s *simulation) readKey() {
	s.Reads = append(s.Reads, Read{Call: s.newCall(""), Records: []Record{s.record}})
}

func (s *simulation) advancePurges() {
	if len(s.Purges) < maxPurgeCount && (len(s.runningPurges) == 0 || s.random.IntN(5) == 0) {
		purge := &Purge{Call: s.newCall(chooseOne(s.random, "", "", "", NoResponse, Unavailable)), Filter: Filter{ExpiresAt: 1}}
		if s.Purges = append(s.Purges, purge); purge.Code == "" || purge.Code == NoResponse && s.random.IntN(2) == 0 {
			s.runningPurges = append(s.runningPurges, purge)
		}
	}
	s.runningPurges = slices.DeleteFunc(s.runningPurges, func(purge *Purge) bool {
		if s.random.IntN(3) == 0 {
			return false
		}
		if s.record.Content.ExpiresAt == purge.Filter.ExpiresAt {
			s.commitWrite(&Write{Kind: Delete})
		}
		if purge.Code == "" && s.random.IntN(2) == 0 {
			purge.DoneAt = max(s.now, purge.End) + s.drawLatency()
		}
		return purge.DoneAt != 0
	})
}

// readPage does nothing while the feed is not open or its previous call is in progress.
func (s *simulation) readPage() {
	if len(s.Feeds) == 0 {
		return
	}
	pages, call := s.Feeds[0].Pages, s.newCall(chooseOne(s.random, "", "", "", Unavailable))
	if call.Start = max(call.Start, pages[len(pages)-1].End+1); call.Start < s.now {
		s.appendPage(call)
	}
}

func (s *simulation) appendPage(call Call) {
	page := FeedPage{Call: call}
	for limit := 1 + s.random.IntN(4); call.Code == "" && len(page.Changes) < limit && s.cursor < len(s.changeLog); s.cursor++ {
		change := s.changeLog[s.cursor]
		if !change.IsDeleted && change.Version != s.record.Version {
			change.IsSuperseded, change.Content.Payload = true, ""
		}
		page.Changes = append(page.Changes, change)
	}
	s.Feeds[0].Pages = append(s.Feeds[0].Pages, page)
}
