package request

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestEncodedRecordMarshalsLikeRecordMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(label string) []byte { return []byte(rapid.StringN(0, 300, -1).Draw(t, label)) }
		base := record.Record{ID: drawText("id"), Version: rapid.Uint64().Draw(t, "version"), Payload: drawText("payload")}
		for id := range schema.Fields {
			switch {
			case rapid.Bool().Draw(t, "isKeyword"):
				base.Fields = base.Fields.Append(record.FieldID(id), record.NewKeyword(rapid.StringN(0, -1, 256).Draw(t, "keyword")))
			case rapid.Bool().Draw(t, "isList"):
				keywords := rapid.SliceOf(rapid.StringN(0, -1, 256)).Draw(t, "keywords")
				base.Fields = base.Fields.Append(record.FieldID(id), record.NewKeywordList(keywords...))
			case rapid.Bool().Draw(t, "isInt64"):
				base.Fields = base.Fields.Append(record.FieldID(id), record.NewInt64(rapid.Int64().Draw(t, "int64")))
			}
		}
		embedding := record.Embedding(nil).AppendValues(rapid.SliceOf(rapid.Float32()).Draw(t, "embedding"))
		expected, err := NewRecordMessage(schema, base, embedding)
		require.NoError(t, err)
		encoded, err := NewEncodedRecord(schema, base, embedding)
		require.NoError(t, err)
		expected.Distance = rapid.Ptr(rapid.Float32(), true).Draw(t, "distance")
		encoded.Distance = expected.Distance

		data, err := proto.Marshal(encoded)
		require.NoError(t, err)
		actual := &lagboundv1.Record{}
		require.NoError(t, proto.Unmarshal(data, actual))
		require.True(t, proto.Equal(expected, actual))
	})
}

func TestConvertersRejectFieldNewerThanSchema(t *testing.T) {
	base := record.Record{
		ID: []byte("a"), Fields: record.Fields(nil).Append(record.FieldID(len(schema.Fields)), record.NewInt64(1)),
	}
	for _, convert := range []RecordConverter{NewRecordMessage, NewEncodedRecord} {
		_, err := convert(schema, base, nil)
		require.ErrorContains(t, err, "which this node's schema lacks")
		require.True(t, apierror.From(err, apierror.InvalidArgument).DependsOnSchema)
	}
}
