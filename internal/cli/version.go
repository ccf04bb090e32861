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

func getVersion() string {
	moduleVersion := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(version, moduleVersion)
}

func (*versionCommand) Run(streams *streams) error {
	_, err := fmt.Fprintf(streams.stdout, "lagbound %s %s %s/%s\n", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
