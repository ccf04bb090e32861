package bench

import (
	"context"
	"fmt"
	"strconv"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	// barrierCategory marks the records through which drivers synchronize. They
	// have no other field and no embedding, so no request of the workload matches them.
	barrierCategory = "bench-barrier"
	// barrierTimeout ends the wait for a driver that has failed.
	barrierTimeout = 30 * time.Minute
)

// claimCluster fails if the cluster holds records that no benchmark wrote. A sole
// driver deletes those of an earlier benchmark.
func (r *runner) claimCluster(ctx context.Context) error {
	categories := append(workload.ListCategories(), barrierCategory)
	foreignCount, err := r.countRecords(ctx, client.Filter{workload.CategoryField: client.NotIn(categories...)})
	if err != nil {
		return err
	}
	if foreignCount > 0 {
		return fmt.Errorf("the cluster holds %d records that the benchmark did not write; expected 0, because the benchmark purges and overloads the cluster", foreignCount)
	}
	if r.config.PartitionCount > 1 {
		_, err := r.clients.retrying.Get(ctx, &lagboundv1.GetRequest{Id: formatBarrierID("load-start", r.config.Partition)})
		if err != nil && client.GetCode(err) != client.NotFound {
			return fmt.Errorf("read the barrier record: %w", err)
		}
		hasBarrier := err == nil
		listingCount, err := r.countPartition(ctx)
		if err == nil && (hasBarrier || listingCount > 0) {
			err = fmt.Errorf("partition %d holds records of an earlier benchmark; delete them with: lagbound bench --records 0 --duration 0 --probe-rate 0", r.config.Partition)
		}
		return err
	}
	filter := client.Filter{workload.CategoryField: client.In(categories...)}
	earlierCount, err := r.countRecords(ctx, filter)
	if err != nil || earlierCount == 0 {
		return err
	}
	r.printProgress("deleting %d records of an earlier benchmark", earlierCount)
	return r.runPurgeJob(ctx, filter)
}

func (r *runner) countRecords(ctx context.Context, filter client.Filter) (uint64, error) {
	response, err := r.clients.retrying.Count(ctx, &lagboundv1.CountRequest{Filter: filter, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
	if err != nil {
		return 0, fmt.Errorf("count records: %w", err)
	}
	return response.GetCount(), nil
}

func (r *runner) countPartition(ctx context.Context) (uint64, error) {
	filter := r.generator.BuildPartitionFilter(uint32(r.config.Partition))
	return r.countRecords(ctx, filter.ToProto())
}

func formatBarrierID(name string, partition int) string {
	return fmt.Sprintf("%s-%s-%d", barrierCategory, name, partition)
}

// sumOverPartitions is a barrier: it waits until every driver has called it with
// name, and returns the sum of their values.
func (r *runner) sumOverPartitions(ctx context.Context, name string, value int64) (int64, error) {
	if r.config.PartitionCount == 1 {
		return value, nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if _, err := r.clients.retrying.Put(ctx, &lagboundv1.PutRequest{
		Id: formatBarrierID(name, r.config.Partition), Payload: strconv.FormatInt(value, 10),
		Fields: client.Fields{workload.CategoryField: client.Keyword(barrierCategory)},
	}); err != nil {
		return 0, fmt.Errorf("write barrier %s: %w", name, err)
	}
	var sum int64
	for partition := 0; partition < r.config.PartitionCount; {
		response, err := r.clients.retrying.Get(ctx, &lagboundv1.GetRequest{Id: formatBarrierID(name, partition)})
		if client.GetCode(err) == client.NotFound && concurrent.Sleep(ctx, pollInterval) {
			continue
		}
		if err == nil {
			value, err = strconv.ParseInt(response.GetRecord().GetPayload(), 10, 64)
		}
		if err != nil {
			return 0, fmt.Errorf("wait for partition %d at barrier %s: %w", partition, name, err)
		}
		sum += value
		partition++
	}
	return sum, nil
}
