package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench/httpclient"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// A cell makes between these numbers of rounds, each with one request per protocol.
const minCellRoundCount, maxCellRoundCount = 10, 1000

// protocolNames is the order of the elements of a ByProtocol.
var protocolNames = ByProtocol[string]{"gRPC", "HTTP"}

// ByProtocol holds a value for gRPC, then one for HTTP.
type ByProtocol[T any] [2]T

// Matrix is the latency of each kind of request on an otherwise idle cluster.
type Matrix struct {
	Filters  []FilterRow              `json:"filters"`
	Requests []RequestRow             `json:"requests"`
	Restarts []RestartRow             `json:"restarts"`
	Verify   ByProtocol[VerifyResult] `json:"verify"`
}

// RequestRow is a kind of request that takes no filter class.
type RequestRow struct {
	Name    string                   `json:"name"`
	Latency ByProtocol[RequestStats] `json:"latency"`
}

// matrixRun is the state of the matrix phase.
type matrixRun struct {
	*runner
	services ByProtocol[service]
}

// runMatrix measures the reads first, while the model's ground truth is exact.
func (r *runner) runMatrix(ctx context.Context) (err error) {
	status, err := r.clients.retrying.Status(ctx, &lagboundv1.StatusRequest{})
	if err != nil {
		return fmt.Errorf("get status: %w", err)
	}
	var addresses []string
	for _, node := range status.GetNodes() {
		addresses = append(addresses, node.GetHttpAddress())
	}
	httpClient := httpclient.New(addresses, r.config.Client)
	httpClient.ClusterID = r.clients.retrying.GetClusterID()
	defer httpClient.Close()
	if _, err := httpClient.Count(ctx, &lagboundv1.CountRequest{}); err != nil {
		return fmt.Errorf("call the HTTP addresses %v: %w", addresses, err)
	}
	m, matrix := matrixRun{r, ByProtocol[service]{r.clients.measured, httpClient}}, &Matrix{}
	r.report.Matrix = matrix
	if matrix.Filters, err = m.measureFilters(ctx); err != nil {
		return err
	}
	if matrix.Requests, err = m.measureRequests(ctx); err != nil {
		return err
	}
	for i, service := range m.services {
		if matrix.Verify[i], err = r.measureVerify(ctx, service); err != nil {
			return fmt.Errorf("verify over %s: %w", protocolNames[i], err)
		}
	}
	if r.config.Local != nil {
		matrix.Restarts, err = m.measureRestarts(ctx)
	}
	return err
}

// runCell calls send for each protocol in turn, one call at a time, for
// Config.MatrixCellDuration. index counts the calls. It stops at the first error.
func (m matrixRun) runCell(ctx context.Context, name string, send func(target target, index int) error) error {
	end := time.Now().Add(m.config.MatrixCellDuration)
	for round := 0; round < minCellRoundCount || round < maxCellRoundCount && time.Now().Before(end); round++ {
		for i, service := range m.services {
			if err := cmp.Or(send(target{service, protocolNames[i] + " " + name}, round*len(m.services)+i),
				context.Cause(ctx)); err != nil {
				return fmt.Errorf("%s over %s: %w", name, protocolNames[i], err)
			}
		}
	}
	return nil
}

// getCell returns what runCell has recorded under name.
func (m matrixRun) getCell(name string) (cell ByProtocol[RequestStats]) {
	for i, protocol := range protocolNames {
		cell[i] = m.recorder.Load().computeStats(protocol + " " + name)
	}
	return cell
}

func (m matrixRun) measureRequests(ctx context.Context) (rows []RequestRow, err error) {
	newWriter := func(kind workload.ChangeKind) func(context.Context, target, time.Time) error {
		var mix workload.Mix
		mix.Weights[kind] = 1
		return func(ctx context.Context, target target, _ time.Time) error {
			return m.sendPaced(ctx, target, m.model.PlanBatch(m.newRandom(), mix, 1)).err
		}
	}
	for _, request := range []struct {
		name string
		send func(context.Context, target, time.Time) error
	}{
		{"key read", m.sendKeyRead},
		{"field query", m.sendQuery},
		{"create", newWriter(workload.Create)},
		{"price edit", newWriter(workload.PriceEdit)},
		{"delete", newWriter(workload.Delete)},
	} {
		if err := m.runCell(ctx, request.name, func(target target, _ int) error {
			return request.send(ctx, target, time.Now())
		}); err != nil {
			return rows, err
		}
		rows = append(rows, RequestRow{request.name, m.getCell(request.name)})
	}
	return rows, nil
}
