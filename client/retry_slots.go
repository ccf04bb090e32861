package client

import "sync"

// retrySlots bounds the concurrent retries for each shard. A node holds a request for an unavailable shard
// for seconds, so unbounded retries would take the request memory that writes to other shards need.
type retrySlots struct {
	countPerShard int

	mutex       sync.Mutex
	byFirstHash map[uint64]chan struct{}
}

func (s *retrySlots) hasBlockedShard() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slots := range s.byFirstHash {
		if len(slots) == cap(slots) {
			return true
		}
	}
	return false
}

// partitionByShard returns the groups of each shard, under the semaphore of that shard.
func (s *retrySlots) partitionByShard(table routeTable, groups []*idGroup) map[chan struct{}][]*idGroup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	partitions := map[chan struct{}][]*idGroup{}
	for _, group := range groups {
		firstHash := table.findRoute(group.operations[0].operation.GetId()).firstHash
		slots := s.byFirstHash[firstHash]
		if slots == nil {
			slots = make(chan struct{}, s.countPerShard)
			s.byFirstHash[firstHash] = slots
		}
		partitions[slots] = append(partitions[slots], group)
	}
	return partitions
}
