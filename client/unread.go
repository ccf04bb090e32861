package client

import lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

// markUnreadEmbeddings marks the embeddings of the non-nil records, unless withEmbedding is set.
func markUnreadEmbeddings(withEmbedding bool, records ...*lagboundv1.Record) {
	for _, record := range records {
		if record != nil && !withEmbedding {
			record.Embedding = lagboundv1.NewUnreadEmbedding()
		}
	}
}

// markUnreadParts marks the parts that change omits in a response to request.
func markUnreadParts(request *lagboundv1.ReadChangesRequest, change *lagboundv1.Change) {
	if change.GetDeleted() || change.GetRecord() == nil {
		return
	}
	markUnreadEmbeddings(request.GetWithEmbedding() && change.EmbeddingChanged, change.Record)
	if !request.GetWithPayload() || change.Superseded {
		change.Record.Payload, change.Record.PayloadOmitted = lagboundv1.UnreadPayload, true
	}
}
