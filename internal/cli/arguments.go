package cli

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// checkRepeatedFlags rejects a second occurrence of a flag that has the tag once.
// Kong would keep only the last, and a discarded --filter widens a purge.
func checkRepeatedFlags(parsed *kong.Context) error {
	isSeen := map[*kong.Flag]bool{}
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || !flag.Tag.Has("once") {
			continue
		}
		if isSeen[flag] {
			return fmt.Errorf("--%s is given twice, expected %s", flag.Name, flag.Tag.Get("once"))
		}
		isSeen[flag] = true
	}
	return nil
}

// checkMissingValues rejects a flag that took the next flag as its value, as it does
// after an empty shell variable. That would disable a --dry-run or an --if-version.
func checkMissingValues(parsed *kong.Context) error {
	flags := map[string]*kong.Flag{}
	for _, flag := range parsed.Flags() {
		flags["--"+flag.Name] = flag
	}
	for i := 0; i+1 < len(parsed.Args) && parsed.Args[i] != "--"; i++ {
		name := parsed.Args[i]
		nextName, _, _ := strings.Cut(parsed.Args[i+1], "=")
		if flag := flags[name]; flag != nil && !flag.IsBool() && flags[nextName] != nil {
			return fmt.Errorf("%s is followed by the flag %s, expected a value or %[1]s=VALUE", name, nextName)
		}
	}
	return nil
}
