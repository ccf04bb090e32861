package scheduler

import (
	_ "embed"
	"path/filepath"

	"github.com/lagbound/lagbound/test/overlay"
)

//go:embed runtime.go.txt
var runtimeSource string

// ListPatches returns the changes to the installed standard library that Run needs.
func ListPatches() ([]overlay.Patch, error) {
	directory, err := overlay.FindStandardLibrary()
	p := patchList{directory: directory}
	p.replace("runtime/simulation.go", "", runtimeSource)
	p.patchRandomness()
	p.patchScheduling()
	p.patchMutexes()
	p.patchClock()
	p.patchHashes()
	p.patchChannelOrder()
	p.insertAfter("runtime/mgc.go", "func (t gcTrigger) test() bool {", "checkSimulatedHeap()")
	return p.patches, err
}

type patchList struct {
	directory string
	patches   []overlay.Patch
}

func (p *patchList) replace(path, original, replacement string) {
	p.patches = append(p.patches, overlay.Patch{
		Path: filepath.Join(p.directory, path), Original: original, Replacement: replacement,
	})
}

func (p *patchList) insertAfter(path, line, text string) {
	p.replace(path, line+"\n", line+"\n"+text+"\n")
}

func (p *patchList) patchRandomness() {
	p.replace("runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{1})")
	p.insertAfter("runtime/rand.go", "func rand() uint64 {",
		"if gp := getg(); gp.bubble != nil || gp.goid == 1 { return drawSimulatedRandom() }")
	p.replace("runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))")
	p.replace("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulatedRandom())")
}

func (p *patchList) patchScheduling() {
	const path = "runtime/proc.go"
	p.insertAfter("runtime/runtime2.go", "\tbubble  *synctestBubble", "process *simulatedProcess\nlockCount int32")
	p.insertAfter("runtime/debug.go", "func GOMAXPROCS(n int) int {",
		"if p := getg().process; p != nil { return p.processorCount }")
	p.insertAfter(path, "newg.bubble = callergp.bubble", "newg.process = callergp.process")
	p.insertAfter(path, "\tgp.bubble = nil", "gp.process, gp.lockCount = nil, 0")
	p.insertAfter(path, "func retake(now int64) uint32 {", "if simulation.isRunning { return 0 }")
	p.insertAfter(path, "func runqput(pp *p, gp *g, next bool) {", "if gp.bubble != nil { enqueueSimulated(gp); return }")
	p.replace(path, "if preempted && sched.gcwaiting.Load() {", "if gp.bubble != nil || preempted && sched.gcwaiting.Load() {")
	p.replace(path, "\t// Poll network.\n", "if gp := dequeueSimulated(); gp != nil { return gp, false, false }\n")
}

func (p *patchList) patchMutexes() {
	// The clock must advance while a goroutine waits for a mutex whose holder sleeps.
	p.insertAfter("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,")
	// The threshold is compared with real time.
	p.replace("internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = -1")
	p.replace("sync/mutex.go", "func (m *Mutex) Lock() {",
		"func countSimulatedLocks(delta int32)\nfunc (m *Mutex) Lock() { countSimulatedLocks(1)")
	p.insertAfter("sync/mutex.go", "func (m *Mutex) Unlock() {", "countSimulatedLocks(-1)")
	p.insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "countSimulatedLocks(1)")
	p.insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RUnlock() {", "countSimulatedLocks(-1)")
}

func (p *patchList) patchClock() {
	p.replace("runtime/time.go", "return sec, nsec, 0", "return readSimulatedClock(getg())")
	p.replace("runtime/synctest.go", `throw("time went backwards")`, "next = bubble.now")
	p.replace("time/time.go", "var startNano int64 = runtimeNano() - 1", "var startNano int64")
	p.replace("time/sleep.go", "func AfterFunc(d Duration, f func()) *Timer {", `
		func bindToSimulatedProcess(func()) interface{ Run() }
		func AfterFunc(d Duration, f func()) *Timer { f = bindToSimulatedProcess(f).Run`)
}

// patchHashes gives all heap addresses one hash, so that the order of a map does not depend on them.
func (p *patchList) patchHashes() {
	p.insertAfter("runtime/alg.go", "func alginit() {",
		"for i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }; return")
	p.insertAfter("runtime/hash64.go", "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {",
		"if isHeapAddress(uintptr(r8(p))) { return seed }")
	// A table of equal hashes cannot be split.
	p.replace("internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192")
}

// patchChannelOrder makes select visit its channels in order of creation instead of by address.
// It adds their timers to the heap in that order, and each addition draws a random number.
func (p *patchList) patchChannelOrder() {
	p.insertAfter("runtime/chan.go", "type hchan struct {", "creationNumber uintptr")
	p.insertAfter("runtime/chan.go", "\tc.dataqsiz = uint(size)",
		"simulation.channelCount++; c.creationNumber = simulation.channelCount")
	p.insertAfter("runtime/select.go", "func (c *hchan) sortkey() uintptr {", "return c.creationNumber")
}
