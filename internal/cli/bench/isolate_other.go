//go:build !faults

package bench

import (
	"errors"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var errNoFaultInjection = errors.New("--isolate requires a binary that was built with -tags faults")

func enableIsolation(*localcluster.Node) error { return errNoFaultInjection }

func (c *LocalCluster) setIsolatedNodes([]*localcluster.Node) error { return errNoFaultInjection }
