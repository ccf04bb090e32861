package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

const (
	// A page's limit starts at initialPageLimit, and then follows the size of the records.
	initialPageLimit = 32
	targetPageBytes  = 2 << 20
)

// ExportConfig configures an export.
type ExportConfig struct {
	Cluster  Cluster
	Schema   *record.Schema
	Identity SchemaIdentity
	Filter   client.Filter
	Format   rowformat.Format
	// Delimiter separates the cells of a CSV file.
	Delimiter rune
	// Overwrite lets ExportFile replace an existing file.
	Overwrite bool
	// OnProgress is required, and receives the number of records exported so far.
	OnProgress func(recordCount int64)
	// OnFirstPage, if set, receives the first page of a run, which says how a $text condition was interpreted.
	OnFirstPage func(*lagboundv1.QueryResponse)
}

// ExportStream writes the matching records to output, and returns their number. A
// record that does not change meanwhile appears exactly once.
func ExportStream(ctx context.Context, config ExportConfig, output io.Writer) (recordCount int64, err error) {
	writer, err := config.newWriter(output, true)
	if err != nil {
		return 0, err
	}
	err = config.readPages(ctx, "", func(page *lagboundv1.QueryResponse) error {
		if err := writer.WriteRecords(page.GetRecords()); err != nil {
			return err
		}
		recordCount += int64(len(page.GetRecords()))
		config.OnProgress(recordCount)
		return nil
	})
	if err != nil {
		return recordCount, err
	}
	return recordCount, writer.Close()
}

func (c *ExportConfig) newWriter(output io.Writer, isAtStart bool) (rowformat.Writer, error) {
	switch c.Format {
	case rowformat.Parquet:
		return rowformat.NewParquetWriter(output, c.Schema), nil
	case rowformat.CSV:
		writer := rowformat.NewCSVWriter(output, c.Schema, c.Delimiter)
		if isAtStart {
			return writer, writer.WriteHeader()
		}
		return writer, nil
	}
	return rowformat.NewJSONLinesWriter(output, c.Schema), nil
}

// readPages passes each page after cursor to consume, while it reads the next one.
func (c *ExportConfig) readPages(ctx context.Context, cursor string, consume func(*lagboundv1.QueryResponse) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := make(chan *lagboundv1.QueryResponse)
	var queryError error
	go func() {
		defer close(pages)
		queryError = c.queryPages(ctx, cursor, pages)
	}()
	isFirst := true
	for page := range pages {
		if err := c.checkPage(ctx, page); err != nil {
			return err
		}
		if isFirst && c.OnFirstPage != nil {
			c.OnFirstPage(page)
		}
		isFirst = false
		if err := consume(page); err != nil {
			return err
		}
	}
	return queryError
}

// checkPage returns an error if an import of the pages so far would not give the matching records.
func (c *ExportConfig) checkPage(ctx context.Context, page *lagboundv1.QueryResponse) error {
	if page.GetIncompleteTerms() {
		return errors.New("a limit on completions or corrections has cut the matches of $text in --filter; " +
			"use a longer prefix, or turn off prefix and typos")
	}
	for _, exported := range page.GetRecords() {
		if lagboundv1.IsUnreadEmbedding(exported.Embedding) || exported.Payload == lagboundv1.UnreadPayload {
			return fmt.Errorf("record %q stores the reserved value of an unread embedding or payload, which no import "+
				"can write; replace that value, or use `lagbound backup`", exported.Id)
		}
	}
	if page.GetNextCursor() != "" {
		return nil
	}
	current, err := c.Identity.fetchNewestEmbeddings(ctx)
	if err != nil || countUnusedSerials(current) == countUnusedSerials(c.Identity.Embeddings) {
		return err
	}
	subject := "an embedding"
	if name, isFound := findDroppedEmbedding(c.Identity.Embeddings.Serials, current); isFound {
		subject = fmt.Sprintf("embedding %q", name)
	}
	return fmt.Errorf("%s was dropped after values of it may have been exported, so the export %w", subject, ErrNotResumable)
}

func (c *ExportConfig) queryPages(ctx context.Context, cursor string, pages chan<- *lagboundv1.QueryResponse) error {
	for limit := initialPageLimit; ; {
		page, err := c.Cluster.Query(ctx, &lagboundv1.QueryRequest{
			Filter: c.Filter, Limit: new(uint32(limit)), Cursor: cursor, WithEmbedding: true,
			Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
		})
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		// A response that exceeds the node's memory for one request is an InvalidArgument.
		case client.GetCode(err) == client.Overloaded, client.GetCode(err) == client.InvalidArgument && limit > 1:
			limit = max(limit/4, 1)
			continue
		case err != nil:
			return err
		}
		cursor, limit =
			page.GetNextCursor(), min(max(limit*targetPageBytes/(proto.Size(page)+1), 1), 4*limit, record.MaxResultCount)
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if cursor == "" {
			return nil
		}
	}
}
