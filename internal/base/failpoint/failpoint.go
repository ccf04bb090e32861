// Package failpoint marks the steps between which a crash must be survivable,
// so that tests can crash, pause or panic there.
package failpoint

import "sync/atomic"

var hook atomic.Pointer[func(name string)]

// LoggedTimeFactor multiplies the elapsed time that leaders log, by which saved results expire.
// Only the fault build changes it, before a node starts.
var LoggedTimeFactor uint64 = 1

// ForwardsEveryQuery makes a coordinator forward index queries at any rate. Only tests set it, before a node starts.
var ForwardsEveryQuery bool

// Reach reports that the caller is at the step called name, such as
// "checkpoint/before-rename". Without a hook it costs one atomic load.
func Reach(name string) {
	if function := hook.Load(); function != nil {
		(*function)(name)
	}
}

// SetHook makes every Reach in the process call function until the returned
// function is called.
func SetHook(function func(name string)) (remove func()) {
	hook.Store(&function)
	return func() { hook.Store(nil) }
}

// UsesAVX2ScanCosts gives a processor with AVX-512 the plans of one with AVX2. Only tests set it, before any search.
var UsesAVX2ScanCosts bool
