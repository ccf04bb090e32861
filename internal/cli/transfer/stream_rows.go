package transfer

import (
	"errors"
	"io"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// inputRow is the result of one call to ReadRow.
type inputRow struct {
	rowformat.Row
	readError error
	// mayBeTruncated says that the end of a stream ended the row, as it does if the producer fails.
	mayBeTruncated bool
}

// peekRow returns the row that r.queuedRows starts with. It reads ahead only
// after the end of a stream, so it never waits for a further row.
func (r *batchReader) peekRow() inputRow {
	for len(r.queuedRows) == 0 || len(r.queuedRows) == 1 && r.queuedRows[0].readError == nil && r.input.hasEndedInsideLine() {
		row, err := r.input.rows.ReadRow()
		if len(r.queuedRows) == 1 {
			r.queuedRows[0].mayBeTruncated = errors.Is(err, io.EOF) && (r.queuedRows[0].Err != nil || !r.input.hasDelimitedRows)
		}
		r.queuedRows = append(r.queuedRows, inputRow{Row: row, readError: err})
	}
	return r.queuedRows[0]
}
