package rowtable

import (
	"slices"
	"sync"
)

// Profile records how the reads of one Scope ran. It is safe for concurrent use, and a nil one records nothing.
type Profile struct {
	mutex sync.Mutex
	// Plans and Work may be read once the reads have ended.
	Plans []string
	Work  map[string]uint64
}

// AddPlan records a way in which a read has enumerated rows.
func (p *Profile) AddPlan(name string) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.Plans, name) {
		p.Plans = append(p.Plans, name)
	}
}

// AddWork raises the counter called name.
func (p *Profile) AddWork(name string, amount int) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.Work == nil {
		p.Work = map[string]uint64{}
	}
	p.Work[name] += uint64(amount)
}
