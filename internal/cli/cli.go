// Package cli implements the commands of the lagbound binary, one per file.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Exit statuses.
const (
	exitFailure = 1
	exitUsage   = 2
)

// commands lists every command. Each has a Run method, whose parameters may be a
// context.Context, which a signal cancels, and the *streams.
type commands struct {
	Dev   devCommand   `cmd:"" group:"Run a cluster" help:"Run a local cluster until interrupted."`
	Node  nodeCommand  `cmd:"" group:"Run a cluster" help:"Run one node."`
	Init  initCommand  `cmd:"" group:"Run a cluster" help:"Create a cluster from running nodes." set:"timeout=2m" set:"connect_timeout=15s"` //nolint:staticcheck // Kong reads repeated set tags.
	Certs certsCommand `cmd:"" group:"Run a cluster" help:"Create a CA, node certificates and tokens."`

	Put     putCommand     `cmd:"" group:"Read and write" help:"Create or replace a record."`
	Get     getCommand     `cmd:"" group:"Read and write" help:"Read a record."`
	Patch   patchCommand   `cmd:"" group:"Read and write" help:"Change parts of a record."`
	Delete  deleteCommand  `cmd:"" group:"Read and write" help:"Delete a record."`
	Query   queryCommand   `cmd:"" group:"Read and write" help:"List the records that match a filter."`
	Count   countCommand   `cmd:"" group:"Read and write" help:"Count the records that match a filter."`
	Facets  facetsCommand  `cmd:"" group:"Read and write" help:"Count the records that match a filter, by the values of some fields."`
	Update  updateCommand  `cmd:"" group:"Read and write" help:"Set fields in every record that matches a filter."`
	Search  searchCommand  `cmd:"" group:"Read and write" help:"Find the records that best match a text, an embedding or another record."`
	Suggest suggestCommand `cmd:"" group:"Read and write" help:"Complete the last word of a text."`
	Purge   purgeCommand   `cmd:"" group:"Read and write" help:"Delete every record that matches a filter."`
	Changes changesCommand `cmd:"" group:"Read and write" help:"Print the changes to all records as they happen." set:"timeout=1m"`
	Import  importCommand  `cmd:"" group:"Read and write" help:"Load records from a JSON Lines, CSV or Parquet file." set:"timeout=1m"`
	Export  exportCommand  `cmd:"" group:"Read and write" help:"Write records to a JSON Lines, CSV or Parquet file." set:"timeout=1m"`

	Status       statusCommand       `cmd:"" group:"Operate" help:"Show the nodes, shards and schema."`
	Verify       verifyCommand       `cmd:"" group:"Operate" help:"Check every index and replica against the base data." set:"timeout=0"`
	Index        indexCommand        `cmd:"" group:"Operate" help:"Add or drop the index of a field."`
	Embedding    embeddingCommand    `cmd:"" group:"Operate" help:"Add or drop a named embedding."`
	Text         textCommand         `cmd:"" group:"Operate" help:"Set the language and the synonyms of text search."`
	Expiry       expiryCommand       `cmd:"" group:"Operate" help:"Schedule purges of expired records."`
	Backup       backupCommand       `cmd:"" group:"Operate" help:"Copy all records to a directory or an S3 bucket." set:"timeout=1m"`
	Restore      restoreCommand      `cmd:"" group:"Operate" help:"Load a backup into an empty cluster." set:"timeout=2m" set:"connect_timeout=15s"` //nolint:staticcheck // Kong reads repeated set tags.
	Bench        benchCommand        `cmd:"" group:"Operate" help:"Measure a cluster under a generated workload, and check every answer." set:"timeout=1m"`
	Finalize     finalizeCommand     `cmd:"" name:"finalize-upgrade" group:"Operate" help:"End a postponed upgrade, and with it the possibility of a rollback."`
	Resume       resumeCommand       `cmd:"" group:"Operate" help:"Let the nodes that wait after a reboot continue without absent nodes."`
	Decommission decommissionCommand `cmd:"" group:"Operate" help:"Move every replica off a node." set:"timeout=0"`
	Recover      recoverCommand      `cmd:"" group:"Operate" help:"Continue shards whose majority is lost for good. A dry run by default." set:"timeout=5m"`
	Fork         forkCommand         `cmd:"" group:"Operate" help:"Make copied nodes at new addresses an independent cluster." set:"timeout=5m"`
	Reset        resetCommand        `cmd:"" group:"Operate" help:"Set aside the data of a stopped node, so that it can join again."`
	Version      versionCommand      `cmd:"" group:"Operate" help:"Print the version."`
}

// streams holds the standard streams of one invocation.
type streams struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	// corrections are those of the embeddings that the command has read.
	corrections vector.Corrections
}

// Run runs one command line, without the program name, and returns the exit status.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)

	streams := &streams{stdin: stdin, stdout: stdout, stderr: stderr}
	defer streams.flushLog()
	hasPrintedHelp := false
	parser := kong.Must(&commands{},
		kong.Name("lagbound"),
		kong.Description(
			"A replicated store whose field and vector indexes stay within a lag bound and a memory cap.\n\nTo "+
				"try it: lagbound dev --sample"),
		kong.Writers(stdout, stderr),
		kong.Exit(func(int) { hasPrintedHelp = true }),
		kong.DefaultEnvars("LAGBOUND"),
		kong.WithHyphenPrefixedParameters(true),
		kong.OptionFunc(useDecimalIntegers),
		kong.NamedMapper("addresses", newListMapper(splitAddresses)),
		kong.NamedMapper("names", newListMapper(splitNames)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"endpoint": client.DefaultEndpoint, "timeout": "10s", "connect_timeout": "500ms"},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(streams),
	)
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parsed, err := parser.Parse(arguments)
	if hasPrintedHelp {
		return 0
	}
	if err == nil {
		err = cmp.Or(checkEncoding(parsed), checkMissingValues(parsed), checkRepeatedFlags(parsed))
	} else if parseError, ok := errors.AsType[*kong.ParseError](err); ok {
		parsed = parseError.Context
	}
	if err != nil {
		fmt.Fprintf(stderr, "lagbound: %s\nRun %q for usage.\n", escapeLines(err.Error()), getHelpCommand(parsed))
		return exitUsage
	}
	if err := parsed.Run(); err != nil {
		printError(streams.stderr, err, isJSONSelected(parsed))
		return exitFailure
	}
	return 0
}

func getHelpCommand(parsed *kong.Context) string {
	words := []string{"--help"}
	if parsed != nil {
		for node := parsed.Selected(); node != nil && node.Parent != nil; node = node.Parent {
			words = append([]string{node.Name}, words...)
		}
	}
	return "lagbound " + strings.Join(words, " ")
}

func isJSONSelected(parsed *kong.Context) bool {
	for _, flag := range parsed.Flags() {
		if flag.Name == "json" {
			return parsed.FlagValue(flag) == true
		}
	}
	return false
}
