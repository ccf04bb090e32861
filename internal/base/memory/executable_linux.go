package memory

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// ReleaseExecutablePages unmaps the pages of files that the process has only read, which stay in the page cache.
// Those that initialization alone has touched then no longer count toward its RSS. See journal/tracing.md.
func ReleaseExecutablePages() {
	text, _ := os.ReadFile("/proc/self/smaps") // Without it, nothing is released.
	for _, mapping := range listCleanMappings(string(text)) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping[0], mapping[1]-mapping[0], unix.MADV_DONTNEED)
	}
}

// listCleanMappings returns the start and end of each read-only mapping of a file that has no modified page.
// The dynamic linker modifies some before it makes them read-only.
func listCleanMappings(smaps string) (mappings [][2]uintptr) {
	var mapping [2]uintptr
	isCandidate := false
	for line := range strings.Lines(smaps) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case fields[0] == "Anonymous:" && fields[1] == "0" && isCandidate:
			mappings = append(mappings, mapping)
		case !strings.HasSuffix(fields[0], ":"):
			_, err := fmt.Sscanf(fields[0], "%x-%x", &mapping[0], &mapping[1])
			isReadOnly := fields[1] == "r--p" || fields[1] == "r-xp"
			isCandidate = err == nil && isReadOnly && len(fields) > 5 && strings.HasPrefix(fields[5], "/")
		}
	}
	return mappings
}
