package admission

import "time"

// class selects the queue of a request. Each class is admitted in order of arrival, and waits behind no other.
// A Queue decides the classes in this order, so that foreground writes cannot starve the others.
type class uint8

const (
	bulkDeleteClass class = iota
	elasticClass
	foregroundClass
	classCount
)

func (r Request) getClass() class {
	switch {
	case r.Elastic:
		return elasticClass
	case r.isBulkDelete():
		return bulkDeleteClass
	default:
		return foregroundClass
	}
}

// Decider passes request to Controller.Decide, and acts on the decision unless that is Wait.
type Decider[T any] func(item T, request Request) Decision

// Queue holds the requests of one shard that its Controller has told to wait. Only the first of each class is decided
// again, so the cost of a decision does not depend on the length. Its zero value is empty.
type Queue[T any] struct {
	entries [classCount][]queueEntry[T]
	weights [classCount]uint64
}

type queueEntry[T any] struct {
	item      T
	request   Request
	arrivedAt time.Time
}

// IsEmpty reports whether no request waits.
func (q *Queue[T]) IsEmpty() bool { return q.weights == [classCount]uint64{} }

// Submit decides a new request, and keeps it if the result is Wait.
func (q *Queue[T]) Submit(now time.Time, item T, request Request, decide Decider[T]) Decision {
	class := request.getClass()
	request.precedingWeight, request.hasForegroundQueue = q.weights[class], q.weights[foregroundClass] > 0
	decision := decide(item, request)
	if decision.Action == Wait {
		q.entries[class] = append(q.entries[class], queueEntry[T]{item, request, now})
		q.weights[class] += request.Weight
	}
	return decision
}

// DecideAll decides the requests of each class until one must wait. If any does, it must be called again
// after the returned delay, and after each Controller.Update.
func (q *Queue[T]) DecideAll(now time.Time, decide Decider[T]) (delay time.Duration) {
	delay = maxWait
	for class := range q.entries {
		for len(q.entries[class]) > 0 {
			first := &q.entries[class][0]
			request := first.request
			request.Waited = now.Sub(first.arrivedAt)
			request.precedingWeight, request.hasForegroundQueue = 0, q.weights[foregroundClass] > 0
			if decision := decide(first.item, request); decision.Action == Wait {
				delay = min(delay, decision.Delay)
				break
			}
			*first = queueEntry[T]{}
			q.entries[class] = q.entries[class][1:]
			q.weights[class] -= request.Weight
		}
	}
	return delay
}
