// Package slowness decides whether a node is much slower than its peers. It has no lock, clock or I/O.
//
// Each node adds up the delays that a request would meet on it, and exchanges them with its peers in
// probes. It judges only itself, against the median peer, so a load or a fault that slows most
// nodes makes none of them slow. It also compares itself with each peer, so that the fastest leads.
package slowness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Cause is why a node is slow.
type Cause string

// The values of Cause.
const (
	NotSlow   Cause = ""
	Network   Cause = "network"
	Disk      Cause = "disk"
	Processor Cause = "processor"
	// Apply may be the backlog of a healthy machine.
	Apply Cause = "apply"
)

// IsMachine reports whether the node would be slow without any backlog.
func (c Cause) IsMachine() bool { return c != NotSlow && c != Apply }

// Delays are a node's means over one interval. Zero means that nothing was measured.
type Delays struct {
	// RoundTrip is that to the median peer, queues included. The Detector measures it.
	RoundTrip time.Duration
	// Sync is the time until a log write is durable.
	Sync time.Duration
	// Scheduling is how late a timer's goroutine runs, plus Contention.Delay.
	Scheduling time.Duration
	// Apply is the duration of a batch of committed entries.
	Apply time.Duration
}

func (d Delays) sumMachine() time.Duration { return d.RoundTrip + d.Sync + d.Scheduling }
func (d Delays) sumAll() time.Duration     { return d.sumMachine() + d.Apply }

const (
	// These are the time constants of the two means of a peer's delays.
	recentHorizon, longHorizon = time.Second, 15 * time.Second
	// maxSampleDuration keeps one long pause from dominating a mean.
	maxSampleDuration = 500 * time.Millisecond
)

// addToMean moves the mean d toward latest, which covers duration.
func (d *Delays) addToMean(latest Delays, duration, horizon time.Duration) {
	for i, field := range d.listFields() {
		*field += time.Duration(float64(*latest.listFields()[i]-*field) * float64(duration) / float64(horizon))
	}
}

func (d *Delays) listFields() [4]*time.Duration {
	return [...]*time.Duration{&d.RoundTrip, &d.Sync, &d.Scheduling, &d.Apply}
}

// Detector judges one node. Its times are positive offsets on that node's monotonic clock.
type Detector struct {
	interval time.Duration
	peers    map[transport.NodeID]*peer
	// reported keeps a delay until the next is measured, so that an idle node does not seem fast.
	reported Delays
	// excess sums the differences from the median peer that have added to the score of machine.
	excess Delays
	// updatedAt is zero before the first Update.
	updatedAt time.Duration

	machine, overall verdict
	machineCause     Cause
}

type peer struct {
	// probe arrived at receivedAt, which is zero before the first.
	probe      Probe
	receivedAt time.Duration
	// roundTrip is that of the probe which this node sent at echoedAt.
	roundTrip, echoedAt  time.Duration
	recentMean, longMean Delays
	// comparison says whether this node is much slower than the peer.
	comparison verdict
}

// getRecentDelays rises with the latest probe at once.
func (p *peer) getRecentDelays() Delays {
	if p.recentMean.sumAll() > p.probe.Delays.sumAll() {
		return p.recentMean
	}
	return p.probe.Delays
}

func (p *peer) getLongMean() Delays { return p.longMean }

// NewDetector returns a detector whose caller, once per interval, calls Update and sends each peer a NewProbe.
func NewDetector(interval time.Duration) *Detector {
	return &Detector{interval: interval, peers: map[transport.NodeID]*peer{}}
}

// NewProbe returns the probe to send to node now.
func (d *Detector) NewProbe(now time.Duration, node transport.NodeID) Probe {
	probe := Probe{SentAt: now, Delays: d.reported}
	if p := d.peers[node]; p != nil {
		probe.EchoedAt, probe.EchoDelay = p.probe.SentAt, now-p.receivedAt
	}
	return probe
}

// AddProbe records a probe from node.
func (d *Detector) AddProbe(now time.Duration, node transport.NodeID, probe Probe) {
	p := d.peers[node]
	if p == nil {
		p = &peer{echoedAt: now}
		d.peers[node] = p
	}
	duration := min(max(probe.SentAt-p.probe.SentAt, 0), maxSampleDuration)
	p.recentMean.addToMean(probe.Delays, duration, recentHorizon)
	p.longMean.addToMean(probe.Delays, duration, longHorizon)
	p.probe, p.receivedAt = probe, now
	// An echo of an earlier process's probe is wrong, and the next one replaces it.
	if probe.EchoedAt > 0 && probe.EchoedAt <= now {
		p.roundTrip, p.echoedAt = max(now-probe.EchoedAt-probe.EchoDelay, 0), probe.EchoedAt
	}
}

// Update ends an interval with the delays measured in it, and the size of the log entries that the node has appended.
// members are the current peers.
func (d *Detector) Update(now time.Duration, measured Delays, logBytes int64, members map[transport.NodeID]bool) {
	elapsed := max(now-cmp.Or(d.updatedAt, now-d.interval), 1)
	d.updatedAt = now
	newSample := func(relativeExcess float64) sample {
		return sample{relativeExcess, min(elapsed, maxSampleDuration), float64(logBytes) / elapsed.Seconds()}
	}
	maps.DeleteFunc(d.peers, func(node transport.NodeID, _ *peer) bool { return !members[node] })
	measured.RoundTrip = d.getMedianRoundTrip(now)
	recent, long := d.getReference((*peer).getRecentDelays), d.getReference((*peer).getLongMean)
	d.addExcess(measured, recent)
	if d.machine.addSample(newSample(computeExcess(measured.sumMachine(), recent.sumMachine(), long.sumMachine()))) {
		d.machineCause = findLargestExcess(d.excess)
	}
	d.overall.addSample(newSample(computeExcess(measured.sumAll(), recent.sumAll(), long.sumAll())))
	for _, p := range d.peers {
		p.comparison.addSample(newSample(computeSustainedExcess(measured.sumAll(), p.getRecentDelays().sumAll())))
	}
	measured.Sync, measured.Apply = cmp.Or(measured.Sync, d.reported.Sync), cmp.Or(measured.Apply, d.reported.Apply)
	d.reported = measured
}

// getMedianRoundTrip rounds toward the faster peers, so one slow peer of two does not count.
func (d *Detector) getMedianRoundTrip(now time.Duration) time.Duration {
	if len(d.peers) == 0 {
		return 0
	}
	roundTrips := make([]time.Duration, 0, len(d.peers))
	for _, p := range d.peers {
		// The next probe left an interval later, and its echo waits for at most another.
		roundTrips = append(roundTrips, max(p.roundTrip, now-p.echoedAt-3*d.interval))
	}
	slices.Sort(roundTrips)
	return roundTrips[(len(roundTrips)-1)/2]
}

// getReference returns the delays of the median peer. It rounds toward the slower peers,
// so that only a minority can be slow. Without probes, only a stall counts.
func (d *Detector) getReference(getDelays func(*peer) Delays) Delays {
	if len(d.peers) == 0 {
		return Delays{Sync: 2 * d.interval}
	}
	reports := make([]Delays, 0, len(d.peers))
	for _, p := range d.peers {
		reports = append(reports, getDelays(p))
	}
	slices.SortFunc(reports, func(a, b Delays) int { return cmp.Compare(a.sumAll(), b.sumAll()) })
	return reports[len(reports)/2]
}

func (d *Detector) addExcess(own, reference Delays) {
	if d.machine.score == 0 {
		d.excess = Delays{}
	}
	for i, field := range d.excess.listFields() {
		*field += *own.listFields()[i] - *reference.listFields()[i]
	}
}

func findLargestExcess(excess Delays) Cause {
	// A round trip and a sync each wait for a processor about three times.
	switch max(excess.RoundTrip, excess.Sync, 3*excess.Scheduling) {
	case excess.RoundTrip:
		return Network
	case excess.Sync:
		return Disk
	}
	return Processor
}

// GetCause returns the verdict as of the last Update.
func (d *Detector) GetCause() Cause {
	switch {
	case d.machine.isSlow:
		return d.machineCause
	case d.overall.isSlow:
		return Apply
	}
	return NotSlow
}

// HasStalled reports whether only the number of slow samples keeps the machine from being slow, as after one long stall.
func (d *Detector) HasStalled() bool { return d.machine.score >= slowScore }

// GetRetained returns the zero value if a restart may forget the verdict.
func (d *Detector) GetRetained() Retained {
	v := &d.overall
	if d.machine.isSlow {
		v = &d.machine
	}
	if v.retention <= minRecoveryTime {
		return Retained{}
	}
	return Retained{Cause: d.GetCause(), Duration: v.retention, Load: v.slowLoad}
}

// RestoreVerdict continues from the GetRetained of an earlier process.
func (d *Detector) RestoreVerdict(retained Retained) {
	d.overall = verdict{
		isSlow: true, recoveryTime: minRecoveryTime, retention: min(retained.Duration, maxRetention), slowLoad: retained.Load,
	}
	if retained.Cause.IsMachine() {
		d.machine, d.machineCause = d.overall, retained.Cause
	}
}

// FasterPeer is a peer than which this node is much slower.
type FasterPeer struct {
	Node transport.NodeID
	// IsCurrent means that the latest samples show it, and not only earlier ones.
	IsCurrent bool
}

// ListFasterPeers returns the fastest first. It omits silent peers, whose delays are unknown.
func (d *Detector) ListFasterPeers(now time.Duration) (faster []FasterPeer) {
	for node, p := range d.peers {
		if p.comparison.isSlow && now-p.receivedAt <= maxCurrentTime {
			faster = append(faster, FasterPeer{node, p.comparison.isCurrent()})
		}
	}
	slices.SortFunc(faster, func(a, b FasterPeer) int {
		first, second := d.peers[a.Node].recentMean, d.peers[b.Node].recentMean
		return cmp.Or(cmp.Compare(first.sumAll(), second.sumAll()), cmp.Compare(a.Node, b.Node))
	})
	return faster
}

// ListSilentPeers returns the members that have echoed none of the last probes, in order of ID.
func (d *Detector) ListSilentPeers(now time.Duration, members map[transport.NodeID]bool) (silent []transport.NodeID) {
	for node := range members {
		// The echo of the previous probe may be an interval old. Two more allow for a busy peer.
		if p := d.peers[node]; p == nil || now-p.echoedAt > 4*d.interval {
			silent = append(silent, node)
		}
	}
	slices.Sort(silent)
	return silent
}

// GetDelays returns what this node reports to its peers.
func (d *Detector) GetDelays() Delays { return d.reported }

// GetLongestSync returns the highest Delays.Sync of this node and the peers that still send probes.
func (d *Detector) GetLongestSync(now time.Duration) time.Duration {
	longest := d.reported.Sync
	for _, p := range d.peers {
		if now-p.receivedAt <= 3*d.interval {
			longest = max(longest, p.probe.Delays.Sync)
		}
	}
	return longest
}
