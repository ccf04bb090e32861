//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes separates the child's process group, so that Ctrl-C reaches
// only the parent.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
