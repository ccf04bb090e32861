package cli

import (
	"context"
	"errors"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// standardStream is the file name of the standard input or output.
const standardStream = "-"

// transferFlags are the flags that import and export share.
type transferFlags struct {
	clientFlags
	Format *string `enum:"jsonl,csv,parquet" placeholder:"FORMAT" help:"jsonl, csv or parquet. The default follows the file's extension, and is jsonl for -."`
	Resume bool    `help:"Continue an interrupted run, if there is one, instead of starting over."`
}

func (f *transferFlags) selectFormat(path string) (rowformat.Format, error) {
	switch {
	case f.Format != nil:
		return rowformat.Format(*f.Format), nil
	case path == standardStream:
		return rowformat.JSONLines, nil
	}
	format, err := rowformat.FindFormat(path)
	if err != nil {
		return "", fmt.Errorf("%w, or --format; pipe a compressed file through its decompressor", err)
	}
	return format, nil
}

// withCluster connects, fetches the status and its schema, calls run and closes the connection.
func (f *transferFlags) withCluster(
	ctx context.Context, run func(*client.Client, *record.Schema, clusterStatus) error,
) error {
	connection, err := f.connect()
	if err != nil {
		return err
	}
	defer connection.Close()
	status, err := f.fetchStatus(ctx, connection)
	if err != nil {
		return err
	}
	schema, err := transfer.ParseSchema(status.GetSchema())
	if err != nil {
		return err
	}
	return run(connection, schema, status)
}

// newSchemaIdentity takes the status from which a transfer has its schema.
func (f *transferFlags) newSchemaIdentity(connection *client.Client, status clusterStatus) transfer.SchemaIdentity {
	return transfer.SchemaIdentity{
		ClusterID: connection.GetClusterID(), Embeddings: status.GetEmbeddings(),
		FetchEmbeddings: func(ctx context.Context) (*lagboundv1.BackupEmbeddings, error) {
			current, err := f.fetchStatus(ctx, connection)
			return current.GetEmbeddings(), err
		},
	}
}

// explainStop adds the next step to the error that ended a transfer.
func explainStop(ctx context.Context, err error, isResumable bool) error {
	switch {
	case errors.Is(err, transfer.ErrNotResumable):
		return fmt.Errorf("%w; omit --resume to start over", err)
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		err = errors.New("interrupted")
	}
	if isResumable && (ctx.Err() != nil || client.GetCode(err) != 0) {
		return fmt.Errorf("%w; repeat the command with --resume to continue", err)
	}
	return err
}
