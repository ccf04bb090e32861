package faultinject

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
)

// SetWallClockOffset shifts what time.Now reports. It is nil unless the build
// replaces the time package, as test/faults does.
var SetWallClockOffset func(offset time.Duration)

// Injector is the node's side of a control directory.
type Injector struct {
	directory string
	current   atomic.Pointer[generation]
}

// generation is one version of the faults.
type generation struct {
	Faults
	reachCount atomic.Int64
	// replaced is closed when the next generation is in effect.
	replaced chan struct{}
}

// Start loads the faults in directory, and reloads them on request until the process ends.
func Start(directory string) (*Injector, error) {
	path := filepath.Join(directory, socketName)
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	// Listening before loading leaves no interval in which Apply is missed.
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	injector := &Injector{directory: directory}
	if err := injector.load(); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err == nil {
				err = errors.Join(injector.load(), connection.Close())
			}
			if err != nil {
				panic(fmt.Sprintf("reload the faults in %s: %v", directory, err))
			}
		}
	}()
	return injector, nil
}

func (i *Injector) load() error {
	next := &generation{replaced: make(chan struct{})}
	content, err := os.ReadFile(filepath.Join(i.directory, faultsName))
	if err == nil {
		err = json.Unmarshal(content, &next.Faults)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if SetWallClockOffset != nil {
		SetWallClockOffset(next.WallClockOffset)
	} else if next.WallClockOffset != 0 {
		return fmt.Errorf("WallClockOffset is %s, but this build cannot shift the clock", next.WallClockOffset)
	}
	if previous := i.current.Swap(next); previous != nil {
		close(previous.replaced)
	}
	return nil
}

// ReachFailpoint is the hook for failpoint.SetHook.
func (i *Injector) ReachFailpoint(name string) {
	faults := i.current.Load()
	for ; faults.PausedFailpoint == name; faults = i.current.Load() {
		if err := os.WriteFile(filepath.Join(i.directory, pausedName), nil, 0o600); err != nil {
			panic(err)
		}
		<-faults.replaced
	}
	trigger := faults.Trigger
	if trigger.Failpoint != name || faults.reachCount.Add(1) != trigger.SkipCount+1 || HasFired(i.directory, trigger) {
		return
	}
	if err := os.WriteFile(trigger.getMarkerPath(i.directory), nil, 0o600); err != nil {
		panic(err)
	}
	if trigger.IsPanic {
		panic(PanicMessage + " at " + name)
	}
	if err := syscall.Kill(os.Getpid(), syscall.SIGKILL); err != nil {
		panic(err)
	}
	select {}
}
