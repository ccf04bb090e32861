// Package scheduler runs goroutines in an order that a seed determines, on a simulated
// clock, and groups them in processes that can be suspended. A program that calls it
// links only if it is built with the patches of ListPatches.
package scheduler

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing/synctest"
	"time"
	_ "unsafe" // For go:linkname.

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// collectionInterval is the simulated time between garbage collections.
const collectionInterval = 10 * time.Second

// Environment is required by a program that calls Run, so that its initialization is deterministic too.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off"}

// Process is a set of goroutines. Those that they start, also through timers, belong to it.
// Its layout is that of simulatedProcess in runtime.go.txt.
type Process struct {
	// WallClockOffset shifts time.Now, but not its monotonic reading.
	WallClockOffset time.Duration
	// ProcessorCount is the result of runtime.GOMAXPROCS, which sizes pools of workers.
	ProcessorCount int
	suspendCount   int
	_              uintptr
}

//go:linkname runSimulation runtime.runSimulation
func runSimulation(seed uint64, beforeLock, main func())

//go:linkname leaveSimulation runtime.leaveSimulation
func leaveSimulation()

//go:linkname wakeProcess runtime.wakeSimulatedProcess
func wakeProcess(*Process)

//go:linkname enterProcess runtime.enterSimulatedProcess
func enterProcess(*Process)

// GetCurrentProcess returns the process of the calling goroutine, or nil.
//
//go:linkname GetCurrentProcess runtime.getSimulatedProcess
func GetCurrentProcess() *Process

// Run calls main, and abandons the goroutines that remain when it returns. A program may call it once.
//
// The seed determines math/rand, crypto/rand, map iteration, select, and which runnable goroutine is next.
// A goroutine runs until it blocks or yields, so code that does neither needs no lock.
// The goroutines of a Process call beforeLock before they acquire their first mutex.
func Run(seed uint64, beforeLock, main func()) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	done := make(chan struct{})
	go runSimulation(seed, beforeLock, func() {
		collectionRequests = make(chan struct{}, 1)
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			main()
		}()
		collectGarbageUntil(finished)
		synctest.Wait()
		leaveSimulation()
		close(done)
	})
	<-done
	debug.SetGCPercent(100)
}

var collectionRequests chan struct{}

// RequestCollection starts a garbage collection before the clock next advances.
func RequestCollection() { concurrent.Signal(collectionRequests) }

// collectGarbageUntil collects only while all goroutines are blocked, so that it preempts none.
func collectGarbageUntil(finished <-chan struct{}) {
	for {
		select {
		case <-finished:
			return
		case <-time.After(collectionInterval):
		case <-collectionRequests:
		}
		synctest.Wait()
		runtime.GC()
	}
}

// Go calls function on a new goroutine of p.
func (p *Process) Go(function func()) {
	go func() {
		enterProcess(p)
		function()
	}()
}

// RunOutsideProcess calls function as part of no process. It returns once the caller's process is not suspended.
func RunOutsideProcess(function func()) {
	caller := GetCurrentProcess()
	enterProcess(nil)
	function()
	enterProcess(caller)
}

// Suspend stops the goroutines of p until each call has been matched by one of Resume.
// The caller must not belong to p.
func (p *Process) Suspend() { p.suspendCount++ }

// Resume undoes one call of Suspend.
func (p *Process) Resume() {
	p.suspendCount--
	wakeProcess(p)
}
