package rundir

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReadBootID returns a value that changes with each boot of the machine.
func ReadBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func getVolatileDirectory() string { return filepath.Clean(os.TempDir()) }
