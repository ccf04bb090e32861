package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// version is that of the newest section of CHANGELOG.md.
const version = "0.7.0"

type versionCommand struct{}

// describeCommit returns "" unless the binary was built in a Git checkout.
func describeCommit() (description string) {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			description = fmt.Sprintf(" commit %.12s", setting.Value)
		case setting.Key == "vcs.modified" && setting.Value == "true":
			description += " (modified)"
		}
	}
	return description
}

func (*versionCommand) Run(streams *streams) error {
	_, err := fmt.Fprintf(streams.stdout, "lagbound %s %s %s/%s%s\n",
		version, runtime.Version(), runtime.GOOS, runtime.GOARCH, describeCommit())
	return err
}
