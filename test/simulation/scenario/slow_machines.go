package scenario

import (
	"maps"
	"slices"
	"time"
)

// slownessCatalog has the ways in which a machine is slow, by the name of their profile.
var slownessCatalog = map[string]func(*machine) (end func()){
	"slow-short-stalls":  stallRepeatedly(20*time.Millisecond, 7*time.Millisecond),
	"slow-quota":         stallRepeatedly(80*time.Millisecond, 20*time.Millisecond),
	"slow-stalls":        stallRepeatedly(400*time.Millisecond, 600*time.Millisecond),
	"slow-long-stalls":   stallRepeatedly(time.Second, time.Second),
	"slow-pauses":        stallRepeatedly(5*time.Second, 2*time.Second),
	"slow-disk":          delaySyncs(100 * time.Millisecond),
	"slow-syncs":         delaySyncs(time.Second),
	"slow-disk-and-link": slowDiskThenLink,
	"slow-link":          func(m *machine) func() { return m.host.SlowLink(50*time.Millisecond, 0) },
	"slow-narrow-link":   narrowLink,
}

// listSlownessProfiles returns the profiles that compare a slow machine with a stopped one.
func listSlownessProfiles() []string { return slices.Sorted(maps.Keys(slownessCatalog)) }

func slowMachine(m *machine) (end func()) {
	name := chooseOne(listSlownessProfiles()...)
	m.cluster.logEvent("as in %s", name)
	return slownessCatalog[name](m)
}

func stallRepeatedly(stallDuration, runDuration time.Duration) func(*machine) func() {
	return func(m *machine) func() {
		isEnded, resume := false, pauseNode(m)
		go func() {
			for time.Sleep(stallDuration); !isEnded; time.Sleep(stallDuration) {
				resume()
				resume = func() {}
				if time.Sleep(runDuration); !isEnded {
					resume = pauseNode(m)
				}
			}
		}()
		return func() {
			isEnded = true
			resume()
		}
	}
}

func delaySyncs(delay time.Duration) func(*machine) func() {
	return func(m *machine) func() {
		m.syncDelay += delay
		return func() { m.syncDelay -= delay }
	}
}

// narrowLink carries about a third of the measured writes.
func narrowLink(m *machine) (end func()) { return m.host.SlowLink(0, 50_000) }

// slowDiskThenLink congests the link of a node that has been found slow for another cause.
func slowDiskThenLink(m *machine) (end func()) {
	ends := []func(){delaySyncs(100 * time.Millisecond)(m)}
	timer := time.AfterFunc(2*time.Second, func() { ends = append(ends, narrowLink(m)) })
	return func() {
		timer.Stop()
		combineEnds(ends)()
	}
}
