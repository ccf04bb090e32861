package transfer

import (
	"cmp"
	"errors"
	"io"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

var errTruncatedRow = errors.New("the stream ends without a line break, so its producer may have failed inside this row: " +
	"end the row with a line break, or pass --complete-input")

// inputRow is the result of one call to ReadRow.
type inputRow struct {
	rowformat.Row
	readError error
	// mayBeTruncated marks a stream's last row if it is invalid. It may be a part of a row, or a producer's error message.
	mayBeTruncated bool
}

// peekRow returns the row that r.queuedRows starts with. It reads ahead only after an invalid
// row of a stream, so a valid row never waits for a further one.
func (r *batchReader) peekRow() inputRow {
	isStream := r.input.isStream
	for len(r.queuedRows) == 0 || len(r.queuedRows) == 1 && isStream && r.queuedRows[0].Err != nil {
		row, err := r.input.rows.ReadRow()
		if row.LacksLineBreak && r.input.needsFinalLineBreak {
			row.Err = cmp.Or(row.Err, errTruncatedRow)
		}
		if len(r.queuedRows) == 1 && errors.Is(err, io.EOF) {
			r.queuedRows[0].mayBeTruncated = true
		}
		r.queuedRows = append(r.queuedRows, inputRow{Row: row, readError: err})
	}
	return r.queuedRows[0]
}
