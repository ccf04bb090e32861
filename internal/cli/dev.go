package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const (
	devStartTimeout = 2 * time.Minute
	devStopTimeout  = 20 * time.Second
)

type devCommand struct {
	Nodes       int      `default:"3" help:"Number of nodes."`
	DataDir     string   `placeholder:"DIR" help:"Directory for the nodes' data and logs (default: a temporary directory, removed on exit)."`
	BasePort    uint16   `default:"7400" help:"Node i, from 0, has the HTTP, gRPC and peer ports from this port + 10*i. 0 selects free ports."`
	MemoryLimit byteSize `default:"512MiB" help:"Limit on each node's resident memory."`
	Sample      bool     `help:"Load generated marketplace listings."`
	initFlags
}

func (c *devCommand) Run(ctx context.Context, streams *streams) (err error) {
	request, err := c.buildLocalRequest(streams, c.Nodes)
	if err != nil {
		return err
	}
	if err := c.checkStoredNodes(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	directory := c.DataDir
	if directory == "" {
		if directory, err = os.MkdirTemp("", "lagbound-dev-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	cluster, err := localcluster.New(localcluster.Config{
		Binary: binary, Directory: directory, NodeCount: c.Nodes, BasePort: int(c.BasePort), MemoryLimit: int64(c.MemoryLimit),
	})
	if err != nil {
		return err
	}
	defer func() {
		stopCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), devStopTimeout)
		defer cancel()
		err = errors.Join(err, cluster.Stop(stopCtx))
	}()
	addRestartFlags(cluster)
	if err := cluster.StartNodes(); err != nil {
		return err
	}
	fmt.Fprintf(streams.stdout, "Starting the nodes in %s\n", directory)
	if err = c.prepareCluster(ctx, streams, cluster, request); err == nil {
		err = reportExits(ctx, streams, cluster)
	}
	if ctx.Err() != nil {
		fmt.Fprintln(streams.stdout, "Stopping the nodes.")
		return nil
	}
	return err
}

// prepareCluster initializes the cluster if it is new, loads the sample, and prints the instructions.
func (c *devCommand) prepareCluster(
	ctx context.Context, streams *streams, cluster *localcluster.Cluster, request *lagboundv1.InitRequest,
) error {
	ctx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	connection, err := client.New(client.Config{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := c.initializeCluster(ctx, cluster, request); err != nil {
		return err
	}
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{})
	if err != nil {
		return err
	}
	if _, isDeclared := status.GetSchema().GetFields()[sampleTitleField]; c.Sample && c.Schema == "" && !isDeclared &&
		status.GetRecordCount() == 0 {
		if err := addSampleTitles(ctx, streams, connection); err != nil {
			return fmt.Errorf("add the sample's titles: %w", err)
		}
		status.Schema.Fields[sampleTitleField] = string(record.Text)
	}
	if c.Sample {
		if err := loadSample(ctx, connection, cluster.GetEndpoints(), status.GetSchema()); err != nil {
			return fmt.Errorf("load the sample: %w", err)
		}
	}
	_, err = fmt.Fprint(streams.stdout, c.formatInstructions(cluster, status.GetSchema()))
	return err
}

// initializeCluster creates the cluster if it is new, and otherwise compares it with the flags.
func (c *devCommand) initializeCluster(
	ctx context.Context, cluster *localcluster.Cluster, request *lagboundv1.InitRequest,
) error {
	_, err := cluster.Init(ctx, request)
	if client.GetCode(err) == client.InvalidArgument && c.Replicas == nil && request.ExpectNodes >= request.Replicas {
		// The replica count that --nodes implies applies only to a new cluster.
		request.Replicas, request.ExpectNodes = 0, max(request.ExpectNodes, defaultReplicaCount)
		_, err = cluster.Init(ctx, request)
	}
	if client.GetCode(err) == client.InvalidArgument && c.initFlags == (initFlags{}) {
		// The defaults are invalid only for an existing cluster with another schema, which it keeps.
		return cluster.WaitUntilReady(ctx)
	}
	return err
}

func (c *devCommand) formatInstructions(cluster *localcluster.Cluster, schema *lagboundv1.Schema) string {
	var rows table
	rows.addRow("NODE", "PID", "HTTP", "GRPC", "PEER", "LOG")
	for _, member := range cluster.GetNodes() {
		rows.addRow(member.Name, member.GetPID(), "http://"+member.HTTPAddress, member.GRPCAddress,
			member.PeerAddress, member.LogPath)
	}
	first := cluster.GetNodes()[0]
	formatCurl := func(method, path, body string) string {
		return formatCommand("curl", "-s", "-X", method, "http://"+first.HTTPAddress+path,
			"-H", "Content-Type: application/json", "-d", body)
	}
	formatClientCommand := func(words ...string) string {
		if first.GRPCAddress != client.DefaultEndpoint {
			words = append(words, "--endpoints", first.GRPCAddress)
		}
		return formatCommand(append([]string{first.GetCommandLine()[0]}, words...)...)
	}
	text := fmt.Sprintf("\n%s\nSchema: %s\n\n", rows, escapeText(formatSchema(schema)))
	if c.Sample {
		listing := generateListings(1, int(schema.GetDimensions()), time.Now())[0]
		text += fmt.Sprintf("Loaded %d listings. ", sampleListingCount)
		if hasSampleTitles(schema) {
			text += fmt.Sprintf("Search their titles, with a typo:\n\n  %s\n  %s\n\n",
				formatCurl("POST", "/v1/search", fmt.Sprintf(`{"text": %q, "k": 5}`, sampleText)),
				formatClientCommand("search", "--text", sampleText))
		}
		text += fmt.Sprintf("Find those similar to %s, %q:\n\n  %s\n  %s\n", listing.id, listing.title,
			formatCurl("POST", "/v1/search", fmt.Sprintf(`{"like_id": %q, "k": 5}`, listing.id)),
			formatClientCommand("search", "--like-id", listing.id))
	} else {
		text += fmt.Sprintf("Write a record and read it:\n\n  %s\n  %s\n",
			formatCurl("PUT", "/v1/records/m1", `{"payload": {"title": "Trail runners, size 42"}}`), formatClientCommand("get", "m1"))
	}
	if c.DataDir == "" {
		return text + "\nThe cluster is ready. Ctrl-C stops it and deletes its data; --data-dir keeps the data.\n"
	}
	return text + "\nThe cluster is ready. Ctrl-C stops it.\n"
}

// reportExits reports each node that exits, until ctx ends or no node is left.
func reportExits(ctx context.Context, streams *streams, cluster *localcluster.Cluster) error {
	nodes := cluster.GetNodes()
	reports := make(chan string, len(nodes))
	for _, member := range nodes {
		go func() {
			if exit, ok := errors.AsType[*localcluster.ExitError](member.Wait(ctx)); ok {
				reports <- fmt.Sprintf("Node %s exited (%s). Its log is %s. To restart it:\n  %s\n",
					member.Name, exit.State, member.LogPath, formatCommand(member.GetCommandLine()...))
			}
		}()
	}
	for range nodes {
		select {
		case report := <-reports:
			fmt.Fprint(streams.stderr, report)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return fmt.Errorf("every node has exited: %w", nodes[0].Wait(ctx))
}
