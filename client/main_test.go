package client_test

import (
	"context"
	"log"
	"os"
	"testing"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

var (
	exampleDirectory string
	exampleCluster   *localcluster.Cluster
)

// TestMain lets the test binary act as the node processes of the examples' cluster.
func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	m.Run()
	if exampleCluster != nil {
		exampleCluster.Kill()
		if err := os.RemoveAll(exampleDirectory); err != nil {
			log.Fatal(err)
		}
	}
}

// getEndpoints returns the addresses of a cluster that it starts on first use.
func getEndpoints() []string {
	if exampleCluster == nil {
		if err := startExampleCluster(); err != nil {
			log.Panic(err)
		}
	}
	return exampleCluster.GetEndpoints()
}

func startExampleCluster() (err error) {
	if exampleDirectory, err = os.MkdirTemp("", "lagbound-example-"); err != nil {
		return err
	}
	if exampleCluster, err = localcluster.Start(localcluster.Config{
		Binary: os.Args[0], Directory: exampleDirectory, NodeCount: 3,
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err = exampleCluster.Init(ctx, &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Dimensions: 2}})
	return err
}
