package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

type importCommand struct {
	File string `arg:"" help:"A JSON Lines, CSV or Parquet file, a directory of Parquet files, or - for standard input."`
	transferFlags
	Mode             rowformat.Mode           `enum:"upsert,patch,replace" default:"upsert" placeholder:"MODE" help:"upsert (default) keeps what a row does not name, patch also never creates a record, and replace makes each row the whole record."`
	ClearEmbeddings  bool                     `help:"With --mode replace, a row without an embedding removes the stored one, instead of being rejected."`
	IgnoreColumns    []string                 `placeholder:"NAME" help:"Columns to drop."`
	PayloadColumns   []string                 `placeholder:"NAME" help:"Columns to store as the members of a JSON object in the payload."`
	TextPartitions   []string                 `placeholder:"NAME" help:"Partitions of a Parquet directory whose values are text, even 77.0 or nan."`
	NumberPartitions []string                 `placeholder:"NAME" help:"Partitions of a Parquet directory whose values are numbers, and no durations."`
	Dialect          *rowformat.Dialect       `enum:"csv,postgres" placeholder:"NAME" help:"csv has quoted cells, and postgres has the backslash escapes of PostgreSQL's text format. The default is csv, but rejects tab-separated cells that may have escapes."`
	Apostrophes      *rowformat.Apostrophes   `enum:"text,escape" placeholder:"MEANING" help:"Whether the apostrophe in a CSV cell such as '007 is text or an escape. The default is escape in an export, and rejects such a cell elsewhere."`
	CompleteInput    bool                     `help:"Accept the last row of piped CSV without a line break."`
	ListSeparator    string                   `placeholder:"TEXT" help:"Separates the keywords of a list without brackets. The default is |, and rejects a cell that has commas or semicolons instead."`
	SameColumns      bool                     `help:"All CSV headers have the same columns, so any other id is a value."`
	DryRun           bool                     `help:"Check every row, and write nothing."`
	MaxErrors        uint32                   `default:"1000" placeholder:"N" help:"Stop after more than this many rejected rows (default ${default}). 0 applies no limit."`
	Checkpoint       string                   `placeholder:"FILE" help:"Where to save progress. The default is in the user's cache directory, and none for a pipe or -."`
	UncertainRows    transfer.UncertainPolicy `enum:"stop,reject,send" default:"stop" placeholder:"ACTION" help:"stop (default), reject or send the rows that were in flight over 10 minutes before --resume, and whose records differ."`
	Concurrency      int                      `default:"4" placeholder:"N" help:"The most batches in flight (default ${default})."`
}

func (c *importCommand) Run(ctx context.Context, streams *streams) error {
	if err := checkConcurrency(c.Concurrency); err != nil {
		return err
	}
	if c.ClearEmbeddings && c.Mode != rowformat.Replace {
		return newInvalidArgument("--clear-embeddings requires --mode replace, and --mode is %s", c.Mode)
	}
	info, err := os.Stat(c.File)
	isDirectory := c.File != standardStream && err == nil && info.IsDir()
	// The path of a pipe, such as /dev/fd/63, does not identify its content.
	isStream := c.File == standardStream || err == nil && !isDirectory && !info.Mode().IsRegular()
	format, err := c.selectInputFormat(isDirectory)
	if err != nil {
		return err
	}
	source, name := streams.stdin, "standard input"
	if c.File != standardStream {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		source, name = file, c.File
	}
	config := transfer.ImportConfig{
		Resume: c.Resume, DryRun: c.DryRun, Concurrency: c.Concurrency,
		MaxRejections: int64(c.MaxErrors), UncertainPolicy: c.UncertainRows, Timeout: c.Timeout,
	}
	if config.CheckpointPath, err = c.selectCheckpoint(streams.stderr, isStream); err != nil {
		return err
	}
	return c.withCluster(ctx, func(connection *client.Client, schema *record.Schema, status clusterStatus) (err error) {
		config.Cluster, config.Schema, config.Identity = connection, schema, c.newSchemaIdentity(connection, status)
		options := rowformat.ReadOptions{
			Schema: config.Schema, Mode: c.Mode, IgnoredColumns: c.IgnoreColumns, PayloadColumns: c.PayloadColumns,
			ListSeparator: c.ListSeparator, HasSameColumns: c.SameColumns, TextPartitions: c.TextPartitions,
			ClearsEmbeddings: c.ClearEmbeddings, Apostrophes: getOrDefault(c.Apostrophes, ""),
			NumberPartitions: c.NumberPartitions, IsComplete: c.CompleteInput, Dialect: getOrDefault(c.Dialect, ""),
		}
		if !status.isConfirmed {
			options.ConfirmSchema = sync.OnceValue(func() error { return confirmSchema(ctx, connection, status.GetSchema()) })
		}
		if isDirectory {
			config.Input, err = transfer.OpenParquetDirectory(c.File, options)
		} else {
			config.Input, err = transfer.OpenInput(source, format, options)
		}
		if err != nil {
			return fmt.Errorf("%s: %w; nothing was imported", name, err)
		}
		defer config.Input.Close()
		return c.importRows(ctx, streams, config, name, format.GetPositionUnit())
	})
}

// confirmSchema waits for the metadata group, and returns an error unless known has the current fields.
func confirmSchema(ctx context.Context, connection *client.Client, known *lagboundv1.Schema) error {
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	if err == nil && !maps.Equal(status.GetSchema().GetFields(), known.GetFields()) {
		return apierror.New(apierror.Unavailable, "the current schema has other fields")
	}
	isEqual := func(a, b *lagboundv1.EmbeddingParameters) bool { return proto.Equal(a, b) }
	if err == nil && !maps.EqualFunc(status.GetSchema().GetEmbeddings(), known.GetEmbeddings(), isEqual) {
		return apierror.New(apierror.Unavailable, "the current schema has other embeddings")
	}
	return err
}

func (c *importCommand) selectInputFormat(isDirectory bool) (rowformat.Format, error) {
	if !isDirectory {
		return c.selectFormat(c.File)
	}
	if c.Format != nil && rowformat.Format(*c.Format) != rowformat.Parquet {
		return "", newInvalidArgument("--format is %s, expected parquet for the directory %s", *c.Format, c.File)
	}
	return rowformat.Parquet, nil
}

func (c *importCommand) importRows(
	ctx context.Context, streams *streams, config transfer.ImportConfig, name, unit string,
) error {
	bar := newProgressBar(streams.stderr)
	config.OnProgress = bar.drawProgress
	config.OnRejection = func(rejection transfer.Rejection) {
		bar.clearProgress()
		fileName, position := config.Input.LocateRow(name, rejection.Position)
		fmt.Fprintln(streams.stderr, escapeText(fmt.Sprintf("%s: %s %d: %s", fileName, unit, position, rejection.Cause)))
	}
	start := time.Now()
	printSummary := func(summary transfer.ImportSummary) error {
		bar.clearProgress()
		return c.printSummary(streams.stdout, summary, c.formatSummary(summary, unit, time.Since(start)))
	}
	config.OnComplete = printSummary
	summary, err := transfer.Import(ctx, config)
	bar.clearProgress()
	if errors.Is(err, transfer.ErrNotResumable) {
		return explainStop(ctx, err, false)
	}
	var outputError error
	if !summary.IsComplete {
		outputError = printSummary(summary)
	}
	switch {
	case err != nil:
		return errors.Join(fmt.Errorf("%s: %w", name, explainStop(ctx, err, config.CheckpointPath != "")), outputError)
	case summary.RejectedCount > 0:
		return errors.Join(fmt.Errorf("%s: %d of %d rows were rejected",
			name, summary.RejectedCount, summary.RejectedCount+summary.ImportedCount), outputError)
	}
	return outputError
}

// selectCheckpoint returns the checkpoint's path, or the empty string for none.
func (c *importCommand) selectCheckpoint(stderr io.Writer, isStream bool) (string, error) {
	switch {
	case c.DryRun:
		return "", nil
	case c.Checkpoint != "":
		return c.Checkpoint, nil
	case isStream && c.Resume:
		return "", newInvalidArgument("--resume with standard input or a pipe requires the --checkpoint of the interrupted run")
	case isStream:
		return "", nil
	}
	path, err := createCheckpointPath(c.File, c.Endpoints)
	if err != nil && !c.Resume {
		fmt.Fprintf(stderr, "Warning: without --checkpoint this import cannot be resumed: %s\n", escapeText(err.Error()))
		return "", nil
	}
	return path, err
}

// createCheckpointPath returns a path in the user's cache directory, which it creates.
// The endpoints keep the imports of one file into two clusters apart.
func createCheckpointPath(inputPath string, endpoints []string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	if inputPath, err = filepath.Abs(inputPath); err != nil {
		return "", err
	}
	directory, digest := filepath.Join(cacheDirectory, "lagbound"), sha256.Sum256(fmt.Appendf(nil,
		"%q %q", inputPath, endpoints))
	return filepath.Join(directory, fmt.Sprintf("import-%x", digest[:16])), os.MkdirAll(directory, 0o700)
}

func (c *importCommand) formatSummary(summary transfer.ImportSummary, unit string, elapsed time.Duration) string {
	text := fmt.Sprintf("Imported rows: %d. Rejected rows: %d. Time: %s.",
		summary.ImportedCount, summary.RejectedCount, elapsed.Round(10*time.Millisecond))
	if c.DryRun {
		text = fmt.Sprintf("Valid rows: %d. Rejected rows: %d. Nothing was written.", summary.ImportedCount, summary.RejectedCount)
	}
	if summary.SkippedCount > 0 {
		text += fmt.Sprintf("\n%d of the imported rows changed nothing, because their source_version is not above "+
			"the id's. To apply rows regardless of it, add --ignore-columns source_version.", summary.SkippedCount)
	}
	if summary.ResumedCount > 0 {
		text += fmt.Sprintf("\nThe counts include %d rows from before the interruption.", summary.ResumedCount)
	}
	switch {
	case summary.IsComplete:
	case summary.UncertainCount > 0:
		text += fmt.Sprintf(
			"\nIncomplete: the next %d rows after %s %d may be imported in part, and later rows are not imported.",
			summary.UncertainCount, unit, summary.LastPosition)
	case summary.LastPosition > 0:
		text += fmt.Sprintf("\nIncomplete: the rows after %s %d are not imported.", unit, summary.LastPosition)
	default:
		text += "\nIncomplete: no row is imported."
	}
	return text
}
