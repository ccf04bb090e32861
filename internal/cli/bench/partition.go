package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	// barrierCategory marks the records through which drivers synchronize. They
	// have no other field and no embedding, so no request of the workload matches them.
	barrierCategory = "bench-barrier"
	// barrierTimeout ends the wait for a driver that has failed.
	barrierTimeout = 30 * time.Minute
	// barrierPartBytes leaves room in a payload for their base64 encoding.
	barrierPartBytes = record.MaxPayloadBytes / 2
)

func listOwnCategories() []string { return append(workload.ListCategories(), barrierCategory) }

// checkForeignRecords fails if the cluster holds records that no benchmark wrote.
func (r *runner) checkForeignRecords(ctx context.Context) error {
	foreignCount, err := r.countRecords(ctx, client.Filter{workload.CategoryField: client.NotIn(listOwnCategories()...)})
	if foreignCount > 0 {
		return fmt.Errorf("the cluster holds %d records that the benchmark did not write; "+
			"expected 0, because the benchmark purges and overloads the cluster", foreignCount)
	}
	return err
}

// claimCluster requires a cluster without records. A sole driver deletes those of an earlier benchmark.
func (r *runner) claimCluster(ctx context.Context) error {
	if err := r.checkForeignRecords(ctx); err != nil {
		return err
	}
	if r.config.PartitionCount > 1 {
		_, err := r.clients.retrying.Get(ctx, &lagboundv1.GetRequest{Id: r.formatBarrierID("load-start", r.config.Partition, 0)})
		if err != nil && client.GetCode(err) != client.NotFound {
			return fmt.Errorf("read the barrier record: %w", err)
		}
		hasBarrier := err == nil
		listingCount, err := r.countPartition(ctx)
		if err == nil && (hasBarrier || listingCount > 0) {
			err = fmt.Errorf("partition %d holds records of an earlier benchmark; delete them with: "+
				"lagbound bench --records 0 --duration 0 --probe-rate 0", r.config.Partition)
		}
		return err
	}
	filter := client.Filter{workload.CategoryField: client.In(listOwnCategories()...)}
	earlierCount, err := r.countRecords(ctx, filter)
	if err != nil || earlierCount == 0 {
		return err
	}
	r.printProgress("deleting %d records of an earlier benchmark", earlierCount)
	return r.runPurgeJob(ctx, filter)
}

func (r *runner) countRecords(ctx context.Context, filter client.Filter) (uint64, error) {
	response, err := r.clients.retrying.Count(ctx, &lagboundv1.CountRequest{
		Filter: filter, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
	})
	if err != nil {
		return 0, fmt.Errorf("count records: %w", err)
	}
	return response.GetCount(), nil
}

func (r *runner) countPartition(ctx context.Context) (uint64, error) {
	filter := r.generator.BuildPartitionFilter(uint32(r.config.Partition))
	return r.countRecords(ctx, filter.ToProto())
}

func (r *runner) formatBarrierID(name string, partition, partIndex int) string {
	return fmt.Sprintf("%s-%d-%s-%d-%d", barrierCategory, r.runIndex, name, partition, partIndex)
}

// sumOverPartitions returns the sum of the values of exchangeValues.
func (r *runner) sumOverPartitions(ctx context.Context, name string, value int64) (sum int64, err error) {
	values, err := exchangeValues(ctx, r, name, value)
	for _, value := range values {
		sum += value
	}
	return sum, err
}

// barrierPart is the payload of a barrier record. The Data of a driver's parts form one JSON value.
type barrierPart struct {
	Data   []byte
	IsLast bool
}

// exchangeValues is a barrier: it waits until every driver has called it with name, and returns their values.
func exchangeValues[T any](ctx context.Context, r *runner, name string, value T) ([]T, error) {
	if r.config.PartitionCount == 1 {
		return []T{value}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if err := r.writeBarrier(ctx, name, value); err != nil {
		return nil, fmt.Errorf("write barrier %s: %w", name, err)
	}
	values := make([]T, r.config.PartitionCount)
	for partition := range values {
		if err := r.readBarrier(ctx, name, partition, &values[partition]); err != nil {
			return nil, fmt.Errorf("wait for partition %d at barrier %s: %w", partition, name, err)
		}
	}
	return values, nil
}

func (r *runner) writeBarrier(ctx context.Context, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	parts := slices.Collect(slices.Chunk(data, barrierPartBytes))
	for index, part := range parts {
		payload, err := json.Marshal(barrierPart{part, index == len(parts)-1})
		if err != nil {
			return err
		}
		_, err = r.clients.retrying.Put(ctx, &lagboundv1.PutRequest{
			Id: r.formatBarrierID(name, r.config.Partition, index), Payload: string(payload),
			Fields: client.Fields{workload.CategoryField: client.Keyword(barrierCategory)},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readBarrier waits for the value of one driver, and decodes it into value.
func (r *runner) readBarrier(ctx context.Context, name string, partition int, value any) error {
	var data []byte
	for index := 0; ; {
		response, err := r.clients.retrying.Get(ctx, &lagboundv1.GetRequest{Id: r.formatBarrierID(name, partition, index)})
		if client.GetCode(err) == client.NotFound && concurrent.Sleep(ctx, pollInterval) {
			continue
		}
		if err != nil {
			return err
		}
		var part barrierPart
		if err := json.Unmarshal([]byte(response.GetRecord().GetPayload()), &part); err != nil {
			return err
		}
		data = append(data, part.Data...)
		if part.IsLast {
			return json.Unmarshal(data, value)
		}
		index++
	}
}
