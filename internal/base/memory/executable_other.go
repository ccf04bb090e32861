//go:build !linux

package memory

// ReleaseExecutablePages does nothing on this operating system.
func ReleaseExecutablePages() {}
