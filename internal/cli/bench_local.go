package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lagbound/lagbound/internal/cli/bench"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

type benchLocalFlags struct {
	Nodes        int           `placeholder:"N" help:"Start a cluster of N nodes instead of using --endpoints."`
	DataDir      string        `placeholder:"DIR" help:"Empty directory for the nodes' data and logs (default: a temporary one, kept only after a failure)."`
	MemoryLimit  byteSize      `placeholder:"SIZE" help:"Limit on each node's resident memory (default 512MiB)."`
	CPUsPerNode  int           `name:"cpus-per-node" placeholder:"N" help:"Pin each node to N CPUs of its own, and the driver to the rest."`
	Zones        uint8         `placeholder:"N" help:"Spread the nodes over the zones z1 to zN."`
	ReplaceAfter time.Duration `placeholder:"DURATION" help:"The nodes' --replace-after."`
	Secure       bool          `help:"Use TLS, mutual TLS and tokens, with generated credentials."`
	Kill         []string      `placeholder:"NODE@TIME" help:"SIGKILL a node, and restart it. NODE is a name, a zone, all, or the first shard's leader or follower: n1@30s, all@2m."`
	Pause        []string      `placeholder:"NODE@TIME" help:"SIGSTOP a node, and continue it."`
	Isolate      []string      `placeholder:"NODE@TIME" help:"Stall a node's connections to and from its peers. Requires a build with -tags faults."`
	Replace      []string      `placeholder:"NODE@TIME" help:"SIGKILL a node, and start it on an empty directory."`
	Restart      []string      `placeholder:"NODE@TIME" help:"SIGTERM a node and start it, one node at a time: all@30s."`
	AddNodes     []string      `placeholder:"N@TIME" help:"Start N further nodes."`
	KillDowntime time.Duration `default:"2s" help:"Length of each kill, pause, isolation and replacement."`
}

func (f *benchLocalFlags) parseFaults() (faults []bench.Fault, err error) {
	for _, flag := range []struct {
		kind  bench.FaultKind
		texts []string
	}{
		{bench.Kill, f.Kill}, {bench.Pause, f.Pause}, {bench.Isolate, f.Isolate},
		{bench.Replace, f.Replace}, {bench.Restart, f.Restart}, {bench.AddNodes, f.AddNodes},
	} {
		for _, text := range flag.texts {
			fault, err := bench.ParseFault(flag.kind, text, f.KillDowntime)
			if err != nil {
				return nil, err
			}
			faults = append(faults, fault)
		}
	}
	return faults, nil
}

// runWithLocalCluster calls run with a new cluster. A node that exits by itself cancels it.
func (c *benchCommand) runWithLocalCluster(
	ctx context.Context, streams *streams, config bench.Config, run func(context.Context, bench.Config) error,
) error {
	request, err := c.buildLocalRequest(streams, c.Local.Nodes)
	if err != nil {
		return err
	}
	if c.Data.Dataset == fashionDataset {
		request.Schema.Dimensions = cmp.Or(request.Schema.Dimensions, workload.FashionMNISTDimensions)
		request.Schema.Metric = cmp.Or(request.Schema.Metric, "l2")
	}
	if config.Traffic.NeedsText() && !workload.DeclaresText(request.Schema.Fields) {
		workload.AddTextFields(request.Schema)
	}
	if config.Traffic.Rates.Pages > 0 {
		workload.AddSignalFields(request.Schema)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := prepareBenchDirectory(c.Local.DataDir)
	if err != nil {
		return err
	}
	runContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startContext, cancelStart := context.WithTimeout(runContext, devStartTimeout)
	defer cancelStart()
	fmt.Fprintf(streams.stderr, "starting %d nodes in %s\n", c.Local.Nodes, directory)
	localConfig := bench.LocalConfig{
		Config: localcluster.Config{
			Binary: binary, Directory: directory, NodeCount: c.Local.Nodes,
			MemoryLimit: int64(c.Local.MemoryLimit), Secure: c.Local.Secure,
			OnExit: func(_ *localcluster.Node, exitError error) { cancel(exitError) },
		},
		CPUsPerNode: c.Local.CPUsPerNode, ZoneCount: int(c.Local.Zones), Faults: config.Faults,
	}
	if c.Local.ReplaceAfter != 0 {
		localConfig.Arguments = []string{"--replace-after", c.Local.ReplaceAfter.String()}
	}
	config.Local, err = bench.StartLocalCluster(startContext, localConfig, request)
	if err == nil {
		local := config.Local.GetClientConfig()
		config.Client.Endpoints, config.Client.TLS, config.Client.Token = local.Endpoints, local.TLS, local.Token
		err = run(runContext, config)
		config.Local.Kill()
	} else {
		err = cmp.Or(context.Cause(runContext), err)
	}
	if entries, _ := os.ReadDir(directory); err != nil && ctx.Err() == nil && len(entries) > 0 {
		fmt.Fprintf(streams.stderr, "the nodes' data and logs are in %s\n", directory)
	} else if c.Local.DataDir == "" {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

// prepareBenchDirectory returns directory if it is empty or absent, or a temporary one for "".
func prepareBenchDirectory(directory string) (string, error) {
	if directory == "" {
		return os.MkdirTemp("", "lagbound-bench-")
	}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", fmt.Errorf("--data-dir: %w", err)
	}
	if len(entries) > 0 {
		return "", fmt.Errorf("--data-dir %s has %d entries; expected an empty directory", directory, len(entries))
	}
	return directory, nil
}
