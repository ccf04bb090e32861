package rundir

import (
	"os"
	"strings"
)

// ReadBootID returns a value that changes with each boot of the machine. Containers have that of their host.
func ReadBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}

func getVolatileDirectory() string { return "/dev/shm" }
