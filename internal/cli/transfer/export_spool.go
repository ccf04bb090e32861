package transfer

import (
	"bufio"
	"context"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// spoolWriter stores pages as length-delimited messages, because a Parquet file
// without its footer cannot be continued.
type spoolWriter struct{ output io.Writer }

func (w spoolWriter) WriteRecords(records []*lagboundv1.Record) error {
	_, err := protodelim.MarshalTo(w.output, &lagboundv1.QueryResponse{Records: records})
	return err
}

func (spoolWriter) Close() error { return nil }

func (e *fileExporter) convertSpool(ctx context.Context, path, destination string) (err error) {
	output, err := openOutputFile(path, destination)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Sync(), output.Close()) }()
	if err := output.Truncate(0); err != nil {
		return err
	}
	writer := rowformat.NewParquetWriter(output, e.Schema)
	spool := bufio.NewReader(io.NewSectionReader(e.partial, 0, e.state.Written.ByteCount))
	for ctx.Err() == nil {
		var page lagboundv1.QueryResponse
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(spool, &page); errors.Is(err, io.EOF) {
			return writer.Close()
		} else if err != nil {
			return err
		}
		if err := writer.WriteRecords(page.GetRecords()); err != nil {
			return err
		}
	}
	return ctx.Err()
}
