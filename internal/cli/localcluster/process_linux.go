package localcluster

import "syscall"

// newProcessAttributes separates the child's process group, so that Ctrl-C reaches
// only the parent. The parent-death signal also ends a child that is paused.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
