package checker

import (
	"slices"
	"time"
)

// evaluateCondition returns the code with which a server refuses write on record, or "".
func evaluateCondition(record Record, write *Write) Code {
	switch {
	case write.Kind == Patch && !write.IsUpsert && record.Version == 0:
		return NotFound
	case write.IfVersion != nil && *write.IfVersion != record.Version:
		return VersionConflict
	}
	return ""
}

// computeChange returns the record after write, and the change that the feed reports for it.
func computeChange(record Record, write *Write, version uint64) (Record, Change) {
	if write.Kind == Delete {
		return Record{ID: record.ID}, Change{Record: Record{ID: record.ID, Version: version}, IsDeleted: true}
	}
	next := Record{ID: record.ID, Version: version, Content: write.Content}
	if write.Kind == Patch {
		next.Content = record.Content.applyPatch(write.Content, write.Parts)
	}
	change := Change{Record: next, IsEmbeddingChanged: write.Kind == Put || write.Parts&EmbeddingPart != 0}
	if !change.IsEmbeddingChanged {
		change.Content.Embedding = 0
	}
	return next, change
}

// oracle searches every execution of a history with one id and one feed. It follows
// docs/guides/change-feed.md and docs/reference/guarantees.md, and uses neither register nor Porcupine.
type oracle struct {
	history *History
	events  []oracleEvent
	changes []Change
	// versions are those that occur in the history.
	versions []uint64
	visited  map[oracleState]bool
}

type oracleState struct {
	now         time.Duration
	record      Record
	lastVersion uint64
	isFeedOpen  bool
	// changeCount counts the changes since the feed was opened.
	changeCount int
	// executedEvents has a bit for each index of events.
	executedEvents uint64
}

// oracleEvent occurs once between start and end, or at most once if end is never.
type oracleEvent struct {
	start, end     time.Duration
	listSuccessors func(oracleState) []oracleState
}

func isValidHistory(history *History) bool {
	o := &oracle{history: history, visited: map[oracleState]bool{}}
	for _, write := range history.Writes {
		o.addWrite(write)
	}
	for _, read := range history.Reads {
		o.versions = append(o.versions, read.Records[0].Version)
		o.addAssertion(read.Start, read.End, func(s oracleState) bool { return s.record == read.Records[0] })
	}
	for _, purge := range history.Purges {
		if purge.DoneAt != 0 {
			o.addAssertion(purge.Start, purge.DoneAt, func(s oracleState) bool {
				return s.record.Content.ExpiresAt != purge.Filter.ExpiresAt
			})
		}
	}
	o.addFeed(history.Feeds[0].Pages)
	return o.canComplete(oracleState{record: Record{ID: simulatedID}})
}

func (o *oracle) addAssertion(start, end time.Duration, predicate func(oracleState) bool) {
	o.events = append(o.events, oracleEvent{start, end, func(s oracleState) []oracleState {
		if !predicate(s) {
			return nil
		}
		return []oracleState{s}
	}})
}

func (o *oracle) addWrite(write *Write) {
	start, result := never, Attempt{Call: Call{End: never}}
	for _, attempt := range slices.Backward(write.Attempts) {
		switch attempt.Code {
		case "":
			start, result = attempt.Start, attempt
		case NoResponse, OutcomeUnknown:
			start = attempt.Start
		case NotFound, VersionConflict:
			o.addAssertion(write.Attempts[0].Start, attempt.End, func(s oracleState) bool {
				return evaluateCondition(s.record, write) == attempt.Code
			})
		default:
		}
	}
	if write.IfVersion != nil {
		o.versions = append(o.versions, *write.IfVersion)
	}
	o.events = append(o.events, oracleEvent{start, result.End, func(s oracleState) []oracleState {
		exists := s.record.Version != 0
		switch {
		case evaluateCondition(s.record, write) != "", result.End != never &&
			(result.Found != exists || result.Version <= s.lastVersion):
			return nil
		case write.Kind == Delete && !exists:
			return []oracleState{s}
		}
		return o.listCommits(s, write, result.Version)
	}})
}

func (o *oracle) addFeed(pages []FeedPage) {
	o.events = append(o.events, oracleEvent{pages[0].Start, pages[0].End, func(s oracleState) []oracleState {
		s.isFeedOpen = true
		return []oracleState{s}
	}})
	for _, page := range pages[1:] {
		if deliveredCount := len(o.changes); page.Code == "" && len(page.Changes) == 0 {
			o.addAssertion(page.Start, page.End, func(s oracleState) bool { return s.changeCount == deliveredCount })
		}
		for _, change := range page.Changes {
			o.changes, o.versions = append(o.changes, change), append(o.versions, change.Version)
			minCount := len(o.changes)
			if change.IsSuperseded {
				minCount++
			}
			o.addAssertion(page.End, page.End, func(s oracleState) bool { return s.changeCount >= minCount })
		}
	}
}

// listCommits returns the states after write that agree with the feed. An acknowledgedVersion of 0 allows any version.
func (o *oracle) listCommits(s oracleState, write *Write, acknowledgedVersion uint64) (successors []oracleState) {
	versions := []uint64{acknowledgedVersion}
	if acknowledgedVersion == 0 {
		versions = append([]uint64{s.lastVersion + 1}, o.versions...)
	}
	for _, version := range versions {
		record, change := computeChange(s.record, write, version)
		isDelivered := s.isFeedOpen && s.changeCount < len(o.changes)
		if isDelivered && o.changes[s.changeCount].IsSuperseded {
			change.IsSuperseded, change.Content.Payload = true, ""
		}
		if version <= s.lastVersion || isDelivered && change != o.changes[s.changeCount] {
			continue
		}
		next := s
		if next.record, next.lastVersion = record, version; s.isFeedOpen {
			next.changeCount++
		}
		successors = append(successors, next)
	}
	return successors
}

func (o *oracle) canComplete(s oracleState) bool {
	if o.visited[s] {
		return false
	}
	o.visited[s] = true
	deadline := never
	for i, event := range o.events {
		if s.executedEvents&(1<<i) == 0 {
			deadline = min(deadline, event.end)
		}
	}
	if deadline == never {
		return true
	}
	for i, event := range o.events {
		next := s
		next.now, next.executedEvents = max(s.now, event.start), s.executedEvents|1<<i
		if next != s && next.now <= deadline && slices.ContainsFunc(event.listSuccessors(next), o.canComplete) {
			return true
		}
	}
	return slices.ContainsFunc(o.history.Purges, func(purge *Purge) bool {
		next := s
		next.now = max(s.now, purge.Start)
		isRunning := purge.Code != Unavailable && next.now <= deadline && (purge.DoneAt == 0 || next.now <= purge.DoneAt)
		return isRunning && s.record.Content.ExpiresAt == purge.Filter.ExpiresAt &&
			slices.ContainsFunc(o.listCommits(next, &Write{Kind: Delete}, 0), o.canComplete)
	})
}
