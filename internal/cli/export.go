package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

type exportCommand struct {
	File string `arg:"" optional:"" default:"-" help:"The JSON Lines, CSV or Parquet file to create, or - for standard output (default)."`
	transferFlags
	filterFlag
	Overwrite bool `help:"Replace the file if it exists."`
}

type exportSummary struct {
	ExportedCount int64 `json:"exported_count"`
}

func (c *exportCommand) Run(ctx context.Context, streams *streams) (err error) {
	config := transfer.ExportConfig{Delimiter: ',', Overwrite: c.Overwrite}
	if strings.EqualFold(filepath.Ext(c.File), ".tsv") {
		config.Delimiter = '\t'
	}
	if config.Format, err = c.selectFormat(c.File); err != nil {
		return err
	}
	if err := c.checkDestination(streams, config.Format); err != nil {
		return err
	}
	if err := c.overrideFilter(streams, &config.Filter); err != nil {
		return err
	}
	return c.withCluster(ctx, func(connection *client.Client, schema *record.Schema, status clusterStatus) (err error) {
		if id := status.GetRestoringBackupId(); id != "" {
			return apierror.New(apierror.Unavailable,
				"the export would be incomplete: backup %s is being restored; finish `lagbound restore` first", id)
		}
		config.Cluster, config.Schema, config.Identity = connection, schema, c.newSchemaIdentity(connection, status)
		if status.GetHasSourceVersions() {
			config.Schema = rowformat.AddSourceVersionColumn(schema)
		}
		// The count also validates the filter before a file is created.
		total, err := connection.Count(ctx, &lagboundv1.CountRequest{Filter: config.Filter})
		if err != nil {
			return err
		}
		return c.exportRecords(ctx, streams, config, total.GetCount())
	})
}

func (c *exportCommand) exportRecords(
	ctx context.Context, streams *streams, config transfer.ExportConfig, totalCount uint64,
) (err error) {
	bar := newProgressBar(streams.stderr)
	config.OnProgress = func(count int64) { bar.drawProgress(count, float64(count)/float64(max(totalCount, 1))) }
	config.OnFirstPage = func(page *lagboundv1.QueryResponse) { streams.reportQualifications(page) }
	var summary exportSummary
	summaryOutput := streams.stdout
	if c.File == standardStream {
		summaryOutput, bar.isEnabled = streams.stderr, bar.isEnabled && !isTerminal(streams.stdout)
		summary.ExportedCount, err = transfer.ExportStream(ctx, config, streams.stdout)
	} else {
		summary.ExportedCount, err = transfer.ExportFile(ctx, config, c.File, c.Resume)
	}
	bar.clearProgress()
	if err != nil {
		return fmt.Errorf("the export is incomplete after %d records: %w",
			summary.ExportedCount, explainStop(ctx, err, c.File != standardStream))
	}
	return c.printSummary(summaryOutput, summary, fmt.Sprintf("Exported records: %d.", summary.ExportedCount))
}

func (c *exportCommand) checkDestination(streams *streams, format rowformat.Format) error {
	if c.File == standardStream {
		if c.Resume {
			return newInvalidArgument("--resume requires a file, because standard output cannot be rewound")
		}
		if format == rowformat.Parquet && isTerminal(streams.stdout) {
			return newInvalidArgument("standard output is a terminal, expected a file or a pipe for Parquet")
		}
		return nil
	}
	info, err := os.Lstat(c.File)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return newInvalidArgument("%s is not a regular file: export to - and redirect the output", c.File)
	case !c.Overwrite:
		return newInvalidArgument("%s exists: pass --overwrite to replace it", c.File)
	}
	return nil
}
