package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// version is set by release builds, with the linker's -X flag.
var version string

type versionCommand struct{}

func (*versionCommand) Run(streams *streams) error {
	moduleVersion := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	_, err := fmt.Fprintf(streams.stdout, "lagbound %s %s %s/%s\n", cmp.Or(version, moduleVersion), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
