// Package localcluster runs the nodes of a cluster as child processes on the
// loopback interface.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/ports"
)

const (
	defaultMemoryLimit = 512 << 20
	pollInterval       = 20 * time.Millisecond
)

// Config describes a cluster. Binary, Directory and NodeCount are required.
type Config struct {
	// Binary is the path of the lagbound executable.
	Binary string
	// Directory holds each node's data directory NAME, run directory NAME.run and log file NAME.log.
	Directory string
	NodeCount int
	// BasePort gives node i the HTTP, gRPC and peer ports from BasePort + 10*i.
	// 0 selects free ports.
	BasePort int
	// MemoryLimit is each node's limit in bytes. 0 selects 512 MiB.
	MemoryLimit int64
	// Secure enables TLS and tokens, with credentials generated under Directory.
	Secure bool
	// Arguments are appended to each node's command line.
	Arguments []string
	// Environment holds KEY=VALUE entries that each node gets besides the inherited ones.
	Environment []string
	// OnExit, if set, is called when a node's process ends without Stop or Kill.
	OnExit func(node *Node, exitError error)
}

// Cluster is a set of node processes, which end when this process does. Its
// methods are safe for concurrent use.
type Cluster struct {
	config Config
	// clientTLS and adminToken are set if the cluster is secure.
	clientTLS  *tls.Config
	adminToken string
	httpClient *http.Client

	mutex sync.Mutex
	nodes []*Node
}

// New assigns names and ports to config.NodeCount nodes, and starts none of them.
func New(config Config) (*Cluster, error) {
	if config.NodeCount < 1 {
		return nil, fmt.Errorf("node count is %d, expected at least 1", config.NodeCount)
	}
	if config.Binary == "" || config.Directory == "" {
		return nil, fmt.Errorf("binary is %q and directory is %q, expected two paths", config.Binary, config.Directory)
	}
	config.MemoryLimit = cmp.Or(config.MemoryLimit, defaultMemoryLimit)
	cluster := &Cluster{config: config, httpClient: http.DefaultClient}
	for range config.NodeCount {
		if _, err := cluster.AddNode(); err != nil {
			return nil, err
		}
	}
	if config.Secure {
		return cluster, cluster.loadClientCredentials()
	}
	return cluster, os.MkdirAll(config.Directory, 0o700)
}

// Start is New followed by StartNodes. The cluster is not initialized: see Init.
func Start(config Config) (*Cluster, error) {
	cluster, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := cluster.StartNodes(); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

// FormatNodeName returns the name of the node at index, from 0.
func FormatNodeName(index int) string { return fmt.Sprint("n", index+1) }

// AddNode assigns the next name and ports to a node, without starting it.
func (c *Cluster) AddNode() (*Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.nodes)
	addresses, reservation, err := ports.AllocateAddresses(c.config.BasePort, index)
	if err != nil {
		return nil, err
	}
	name := FormatNodeName(index)
	node := &Node{
		Name: name, HTTPAddress: addresses[0], GRPCAddress: addresses[1], PeerAddress: addresses[2],
		DataDirectory:   filepath.Join(c.config.Directory, name),
		RunDirectory:    filepath.Join(c.config.Directory, name+".run"),
		LogPath:         filepath.Join(c.config.Directory, name+".log"),
		Arguments:       slices.Clone(c.config.Arguments),
		Binary:          c.config.Binary,
		MemoryLimit:     c.config.MemoryLimit,
		Environment:     slices.Clone(c.config.Environment),
		cluster:         c,
		portReservation: reservation,
	}
	if c.config.Secure {
		arguments, err := c.issueCredentials(name)
		if err != nil {
			return nil, err
		}
		node.Arguments = append(arguments, node.Arguments...)
	}
	c.nodes = append(c.nodes, node)
	return node, nil
}

// GetNodes returns the nodes in order of creation, running or not.
func (c *Cluster) GetNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// GetEndpoints returns the gRPC address of every node.
func (c *Cluster) GetEndpoints() []string {
	var endpoints []string
	for _, node := range c.GetNodes() {
		endpoints = append(endpoints, node.GRPCAddress)
	}
	return endpoints
}

// StartNodes starts every node that is not running.
func (c *Cluster) StartNodes() error {
	for _, node := range c.GetNodes() {
		if !node.IsRunning() {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Init initializes the cluster unless it exists, waits until every node is ready,
// and reports whether it created the cluster. A request.ExpectNodes of 0 is set
// to the number of nodes. Init fails as soon as a node exits.
func (c *Cluster) Init(ctx context.Context, request *lagboundv1.InitRequest) (bool, error) {
	nodes := c.GetNodes()
	request.ExpectNodes = cmp.Or(request.ExpectNodes, uint32(len(nodes)))
	connection, err := client.New(c.GetClientConfig())
	if err != nil {
		return false, err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, node := range nodes {
		go func() { cancel(node.Wait(ctx)) }()
	}
	response, err := connection.Init(ctx, request)
	if err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if exitError, ok := errors.AsType[*ExitError](context.Cause(ctx)); ok {
		return false, exitError
	}
	return response.GetCreated(), err
}

// WaitUntilReady calls Node.WaitUntilReady on every node.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for _, node := range c.GetNodes() {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Stop calls Node.Stop on every node, concurrently.
func (c *Cluster) Stop(ctx context.Context) error {
	nodes := c.GetNodes()
	failures := make([]error, len(nodes))
	concurrent.RunParallel(len(nodes), func(i int) { failures[i] = nodes[i].Stop(ctx) })
	return errors.Join(failures...)
}

// Kill calls Node.Kill on every node, concurrently.
func (c *Cluster) Kill() {
	nodes := c.GetNodes()
	concurrent.RunParallel(len(nodes), func(i int) { nodes[i].Kill() })
}
