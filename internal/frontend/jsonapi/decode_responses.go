package jsonapi

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// DecodeRecord is the inverse of AppendRecord.
func DecodeRecord(input Input) (*lagboundv1.Record, error) {
	return decode(input, (*decoder).readRecord)
}

// DecodeRecordPage decodes the records and the cursor of a query's or a search's response.
func DecodeRecordPage(input Input) (*lagboundv1.QueryResponse, error) {
	return decode(input, func(d *decoder, page *lagboundv1.QueryResponse) error {
		keys := []string{
			"records", "next_cursor", "text_match", "corrections", "incomplete_terms",
			"count", "facets", "incomplete_facets", "estimated", "profile",
			"missing_ranges", "missing_shards", "missing_shards_unconfirmed",
		}
		return d.readObject(keys, func(key string) (err error) {
			switch key {
			case "records":
				page.Records, err = d.readRecords()
			case "next_cursor":
				page.NextCursor, err = d.readString()
			default:
				err = d.skipValue()
			}
			return err
		})
	})
}

func (d *decoder) readRecords() (records []*lagboundv1.Record, err error) {
	err = d.readArray(record.MaxBatchSize, func() error {
		records = append(records, &lagboundv1.Record{})
		return d.readRecord(records[len(records)-1])
	})
	return records, err
}
