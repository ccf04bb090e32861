// Package faultinject injects disk, network and failpoint faults into a node's
// process. Only a build with the tag "faults" links it into the node.
//
// A test and a node share a control directory. It holds the active Faults as a
// file, so that they outlast a restart, and a Unix socket on which any connection
// makes the node read that file again.
package faultinject

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// DirectoryVariable is the environment variable that names the control directory.
	DirectoryVariable = "LAGBOUND_FAULT_DIRECTORY"
	// PanicMessage starts the value of every injected panic.
	PanicMessage = "injected fault"

	faultsName    = "faults.json"
	pausedName    = "paused"
	socketName    = "socket"
	reloadTimeout = 30 * time.Second
)

// Faults is the complete set of one node's faults. The zero value is none.
type Faults struct {
	// Links maps a peer address to the fault of the connections that this node opens to it.
	Links map[string]LinkFault `json:",omitzero"`
	// IsDiskFull fails every write and file creation with ENOSPC.
	IsDiskFull bool `json:",omitzero"`
	// IsDiskReportedFull reports no free space, but lets writes succeed.
	IsDiskReportedFull bool `json:",omitzero"`
	// IsSyncFailing fails every sync of a file or directory with EIO.
	IsSyncFailing bool `json:",omitzero"`
	// SyncDelay is added to every sync of a file or directory.
	SyncDelay time.Duration `json:",omitzero"`
	// WallClockOffset takes effect only in a build that sets SetWallClockOffset.
	WallClockOffset time.Duration `json:",omitzero"`
	// PausedFailpoint blocks each goroutine that reaches the failpoint of that name.
	PausedFailpoint string  `json:",omitzero"`
	Trigger         Trigger `json:",omitzero"`
}

// LinkFault is what happens to the connections to one peer.
type LinkFault string

// The link faults. Stalled bytes are delivered when the fault ends, as TCP does.
const (
	Stall          LinkFault = "stall"
	StallResponses LinkFault = "stall-responses"
	Reset          LinkFault = "reset"
)

// Trigger is an action at a failpoint. It fires once for each ID, across restarts.
type Trigger struct {
	ID        string
	Failpoint string
	// SkipCount is how many times a process passes the failpoint first.
	SkipCount int64
	// IsPanic panics instead of sending SIGKILL to the process.
	IsPanic bool
}

// Apply replaces the faults of the node that uses directory. It returns once they
// are in effect, or will be at the node's next start. The node must not be paused.
func Apply(directory string, faults Faults) error {
	content, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, faultsName)
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	err = requestReload(directory)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) {
		return nil
	}
	return err
}

func requestReload(directory string) error {
	connection, err := net.Dial("unix", filepath.Join(directory, socketName))
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(reloadTimeout)); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, connection)
	return err
}

// HasFired reports whether trigger has fired in the node that uses directory.
func HasFired(directory string, trigger Trigger) bool {
	_, err := os.Stat(trigger.getMarkerPath(directory))
	return err == nil
}

// HasPaused reports whether the node that uses directory has ever blocked at a PausedFailpoint.
func HasPaused(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, pausedName))
	return err == nil
}

func (t Trigger) getMarkerPath(directory string) string {
	return filepath.Join(directory, "fired-"+t.ID)
}
