package transfer

import (
	"errors"
	"io"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

var errTruncatedID = errors.New("the stream ends without a line break, so the id in its last cell may be cut short: " +
	"end the row with a line break")

// inputRow is the result of one call to ReadRow.
type inputRow struct {
	rowformat.Row
	readError error
	// mayBeTruncated says that the end of a stream ended the row, as it does if the producer fails.
	mayBeTruncated bool
}

// peekRow returns the row that r.queuedRows starts with. It reads ahead only after an invalid
// row or the end of a stream, so a valid row never waits for a further one.
func (r *batchReader) peekRow() inputRow {
	for len(r.queuedRows) == 0 || len(r.queuedRows) == 1 && r.isTruncatedIfLast(r.queuedRows[0]) {
		row, err := r.input.rows.ReadRow()
		if len(r.queuedRows) == 1 && errors.Is(err, io.EOF) {
			last := &r.queuedRows[0]
			if last.mayBeTruncated = true; last.Err == nil && last.EndsWithID {
				last.Err = errTruncatedID
			}
		}
		r.queuedRows = append(r.queuedRows, inputRow{Row: row, readError: err})
	}
	return r.queuedRows[0]
}

// isTruncatedIfLast reports whether row may be a part of a row, or a producer's error message, unless another follows.
func (r *batchReader) isTruncatedIfLast(row inputRow) bool {
	if row.readError != nil || r.input.stream == nil {
		return false
	}
	return row.Err != nil || r.input.hasEndedInsideLine() && !r.input.hasDelimitedRows
}
