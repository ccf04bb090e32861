package coordinator

import (
	"strconv"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// commitTimeLayout has a fixed width, so that times compare as text.
const commitTimeLayout = "2006-01-02T15:04:05.000000Z"

// addPage adds as many of page's changes as the limit allows, and advances position.
func (r *changeReader) addPage(position *request.ChangePosition, page *peerpb.ScanChangesResponse) error {
	schema := r.coordinator.cluster.GetState().Schema
	for _, logged := range page.Changes {
		if len(r.changes) == r.limit {
			return nil
		}
		if err := r.addChange(schema, logged); err != nil {
			return err
		}
		if position.Sequence, position.Epoch = logged.Sequence, logged.Epoch; logged.Existing {
			key := record.NewKey(string(logged.Id))
			position.CopiedKey = key[:]
		}
	}
	position.Sequence, position.Epoch, r.hasMore = page.LastSequence, page.LastEpoch, r.hasMore || page.HasMore
	if page.EndsCopy {
		position.CopiedKey = nil
	}
	return nil
}

func (r *changeReader) addChange(schema *record.Schema, logged *peerpb.LoggedChange) error {
	base := record.Record{ID: logged.Id, Version: logged.Version, Fields: logged.Fields, Payload: logged.Payload}
	base.Parts, base.SourceVersion = logged.Parts, logged.SourceVersion
	convertRecord := r.convertRecord
	if len(logged.ChangedEmbeddingParts) > 0 {
		convertRecord = request.NewRecordMessage // DescribeChangedEmbeddings reads the record.
	}
	message, err := convertRecord(schema, base, logged.Embedding)
	if err != nil {
		return err
	}
	if !r.request.WithPayload && !logged.Deleted {
		message.Payload = lagboundv1.UnreadPayload
	}
	change := &lagboundv1.Change{
		Record: message, Deleted: logged.Deleted, EmbeddingChanged: logged.EmbeddingChanged, Superseded: logged.Superseded,
		Created: logged.Created, Existing: logged.Existing, CommittedAt: r.commitTime.format(logged.CommittedAtMicros),
	}
	switch {
	case logged.JobId == 0:
	case logged.Deleted:
		change.PurgeId = strconv.FormatUint(logged.JobId, 10)
	default:
		change.UpdateId = strconv.FormatUint(logged.JobId, 10)
	}
	r.changes = append(r.changes, change)
	r.byteCount += len(logged.Id) + len(logged.Fields) + len(logged.Embedding) + len(logged.Payload) +
		len(logged.Parts) + base.MeasureMessageOverhead()
	return request.DescribeChangedEmbeddings(change, schema, logged, r.request.WithEmbedding)
}

// commitTimeFormatter keeps its last result, because the changes of a log entry share their time.
type commitTimeFormatter struct {
	unixMicros int64
	text       string
}

// format returns "" for 0.
func (f *commitTimeFormatter) format(unixMicros int64) string {
	if unixMicros != f.unixMicros {
		if f.unixMicros, f.text = unixMicros, ""; unixMicros != 0 {
			f.text = time.UnixMicro(unixMicros).UTC().Format(commitTimeLayout)
		}
	}
	return f.text
}
