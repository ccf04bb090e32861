package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

var modelFormat = safefile.Format{Name: "bench-model", Version: 2}

// modelParameters must be equal in all benchmarks that share a model file.
type modelParameters struct {
	Dimensions, Partition, PartitionCount int
	Seed                                  uint64
	Dataset                               string
	PurgeNearest, HasLists, HasText       bool
	HasSignals                            bool
}

// modelHeader is the first line of a model file, in JSON. The slots follow.
type modelHeader struct {
	modelParameters
	PurgeFraction              float64
	RunCount, SlotCount, Epoch uint32
}

func (r *runner) getModelParameters() modelParameters {
	return modelParameters{
		Dimensions: r.report.Environment.Dimensions, Partition: r.config.Partition,
		PartitionCount: r.config.PartitionCount, Seed: r.config.Seed, Dataset: r.config.Dataset,
		PurgeNearest: r.config.Purge.Nearest, HasLists: r.hasLists, HasText: r.hasText, HasSignals: r.hasSignals,
	}
}

func (r *runner) newGenerator(dataset workload.Dataset) *workload.Generator {
	return workload.NewGenerator(workload.Config{
		Seed: r.config.Seed, Dataset: dataset, PartitionCount: r.config.PartitionCount,
		PurgeFraction: r.config.Purge.Fraction, PurgeNearest: r.config.Purge.Nearest, HasLists: r.hasLists, HasText: r.hasText,
		HasSignals: r.hasSignals,
	})
}

func (r *runner) createModel(dataset workload.Dataset, metric vector.Metric) {
	r.generator = r.newGenerator(dataset)
	r.model = model.New(r.generator, metric, uint32(r.config.Partition))
}

// openModel continues from the model file if there is one, and otherwise claims the cluster for an empty model.
func (r *runner) openModel(ctx context.Context, dataset workload.Dataset, metric vector.Metric) error {
	var unresolved []workload.Identity
	err := safefile.Read(vfs.Default, r.config.ModelFile, modelFormat, func(input io.Reader) (err error) {
		unresolved, err = r.readModel(bufio.NewReader(input), dataset, metric)
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		r.createModel(dataset, metric)
		// Saving now reports a bad path before the load instead of after it.
		if err := r.saveModel(); err != nil {
			return err
		}
		return errors.Join(r.removeModelFile(), r.claimCluster(ctx))
	}
	if err == nil {
		err = r.reconcileCluster(ctx, unresolved)
	}
	if err != nil {
		return fmt.Errorf("--model-file %s: %w", r.config.ModelFile, err)
	}
	return r.removeModelFile()
}

// removeModelFile ensures that a driver that is killed leaves no outdated model.
func (r *runner) removeModelFile() error {
	if r.config.ModelFile == "" {
		return nil
	}
	return os.Remove(r.config.ModelFile)
}

func (r *runner) readModelHeader(input *bufio.Reader) (header modelHeader, err error) {
	line, err := input.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &header)
	}
	switch purge := r.config.Purge; {
	case err != nil:
		err = fmt.Errorf("read the header: %w", err)
	case header.modelParameters != r.getModelParameters():
		err = fmt.Errorf("the file has %+v; expected %+v", header.modelParameters, r.getModelParameters())
	case header.Epoch > 0 && purge.Fraction != 0 && purge.Fraction != header.PurgeFraction:
		err = fmt.Errorf("--purge-fraction is %g; expected %g, as in the earlier purges", purge.Fraction, header.PurgeFraction)
	case int(header.Epoch)+len(purge.Starts) > workload.MaxPurgeCount:
		err = fmt.Errorf("%d purges have run; the limit is %d in total", header.Epoch, workload.MaxPurgeCount)
	}
	return header, err
}

func (r *runner) readModel(input *bufio.Reader, dataset workload.Dataset, metric vector.Metric) ([]workload.Identity, error) {
	header, err := r.readModelHeader(input)
	if err != nil {
		return nil, err
	}
	if header.Epoch > 0 {
		r.config.Purge.Fraction = header.PurgeFraction // It determines expires_at.
	}
	r.runIndex = header.RunCount
	r.createModel(dataset, metric)
	return r.model.ReadSlots(input, header.SlotCount, header.Epoch)
}

// reconcileCluster checks that the cluster holds the model's number of listings, and deletes the unresolved ones.
func (r *runner) reconcileCluster(ctx context.Context, unresolved []workload.Identity) error {
	if err := r.checkForeignRecords(ctx); err != nil {
		return err
	}
	listingCount, err := r.countPartition(ctx)
	if err != nil {
		return err
	}
	if excess := int64(listingCount) - r.model.GetLiveCount(); excess < 0 || excess > int64(len(unresolved)) {
		return fmt.Errorf("the cluster holds %d listings of this partition; expected %d", listingCount, r.model.GetLiveCount())
	}
	return processRanges(ctx, r.config.Traffic.Concurrency, len(unresolved),
		r.computePacedBatchSize(), func(first, end int) error {
			return r.deleteListings(ctx, unresolved[first:end])
		})
}

func (r *runner) deleteListings(ctx context.Context, identities []workload.Identity) error {
	request := &lagboundv1.WriteRequest{}
	for _, identity := range identities {
		operation := r.generator.BuildOperation(workload.Delete, workload.Listing{Identity: identity})
		request.Operations = append(request.Operations, operation)
	}
	response, err := r.clients.retrying.Write(ctx, request)
	for i, result := range response.GetResults() {
		if result.GetError() != nil {
			return fmt.Errorf("delete %s: %w", identities[i].FormatID(), client.GetResultError(result))
		}
	}
	return err
}

// saveModel writes the model file, if one is configured. No write may be in flight.
func (r *runner) saveModel() error {
	if r.config.ModelFile == "" {
		return nil
	}
	header := modelHeader{
		modelParameters: r.getModelParameters(), PurgeFraction: r.config.Purge.Fraction,
		RunCount: r.runIndex + 1, SlotCount: r.model.GetSlotCount(), Epoch: r.model.GetEpoch(),
	}
	err := safefile.Write(vfs.Default, r.config.ModelFile, modelFormat, func(output io.Writer) error {
		return errors.Join(json.NewEncoder(output).Encode(header), r.model.WriteSlots(output))
	})
	if err != nil {
		return fmt.Errorf("--model-file: %w", err)
	}
	return nil
}
