package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// RestartRow describes one restart of every node. Times are seconds from the start of the processes.
type RestartRow struct {
	// Signal is the signal that ended the nodes.
	Signal string `json:"signal"`
	// FirstRead and FirstSearch are the times of the first successful responses.
	FirstRead   ByProtocol[float64] `json:"first_read_seconds"`
	FirstSearch ByProtocol[float64] `json:"first_search_seconds"`
	// ReadySeconds is the time at which every replica served.
	ReadySeconds float64 `json:"ready_seconds"`
}

// measureRestarts kills the nodes first, while their checkpoints lack the latest writes.
func (m matrixRun) measureRestarts(ctx context.Context) ([]RestartRow, error) {
	m.config.Local.Kill()
	afterKill, err := m.measureRestart(ctx, "SIGKILL")
	if err != nil {
		return nil, err
	}
	if err := m.config.Local.Stop(ctx); err != nil {
		return nil, err
	}
	afterStop, err := m.measureRestart(ctx, "SIGTERM")
	return []RestartRow{afterKill, afterStop}, err
}

func (m matrixRun) measureRestart(ctx context.Context, signal string) (RestartRow, error) {
	row, start, nodes := RestartRow{Signal: signal}, time.Now(), m.config.Local.GetNodes()
	if err := m.config.Local.startNodes(nodes); err != nil {
		return row, err
	}
	ctx, cancel := context.WithTimeout(ctx, m.config.SettleTimeout)
	defer cancel()
	var group errgroup.Group
	measureFirstSuccess := func(seconds *float64, attempt func() error) {
		group.Go(func() error {
			for err := attempt(); err != nil; err = attempt() {
				if !concurrent.Sleep(ctx, minRetryDelay) {
					return fmt.Errorf("restart after %s, with --settle-timeout %s: %w", signal, m.config.SettleTimeout, err)
				}
			}
			*seconds = time.Since(start).Seconds()
			return nil
		})
	}
	for i, service := range m.services {
		target := target{service, protocolNames[i] + " restart"}
		measureFirstSuccess(&row.FirstRead[i], func() error { return m.sendKeyRead(ctx, target, start) })
		measureFirstSuccess(&row.FirstSearch[i], func() error { return m.sendSearch(ctx, target, start) })
	}
	measureFirstSuccess(&row.ReadySeconds, func() error { return m.config.Local.WaitUntilReady(ctx) })
	err := group.Wait()
	return row, err
}
