package driver

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/test/checker"
)

const (
	// bulkTemplateCount combinations of fields are shared by the bulk records. The checker's time follows their number.
	bulkTemplateCount = 2000
	// BulkPurgePercent of the bulk records are in the purge groups 5 and 6, of which the second has an $or.
	BulkPurgePercent = 10
)

// GenerateBulkRecords returns recordCount puts with their own embeddings and payloads.
func (g Generator) GenerateBulkRecords(recordCount int) []*checker.Write {
	templates := make([]checker.Content, min(recordCount, bulkTemplateCount))
	for i := range templates {
		templates[i] = g.GenerateContent()
		if percentile := int64(i % 100); percentile < BulkPurgePercent {
			templates[i].ExpiresAt = 5 + percentile/8
		}
	}
	writes := make([]*checker.Write, recordCount)
	for i := range writes {
		content := templates[g.IntN(1+g.IntN(len(templates)))]
		content.Payload = GenerateToken()
		if content.Embedding != 0 {
			content.Embedding = checker.Embedding(1 + g.IntN(checker.MaxEmbedding))
		}
		writes[i] = &checker.Write{Kind: checker.Put, ID: fmt.Sprint("bulk-", i), Content: content}
	}
	return writes
}

// EditResults changes the first records of a result, and repeats the query at any node. Among
// millions of records, other queries rarely have a candidate with a pending change.
func (w *Workload[N]) EditResults(ctx context.Context, random Generator, node N) {
	request := random.GenerateQuery(checker.FieldQuery, false)
	if random.IsChosen(70) {
		request = random.generatePagedSearch(false)
	}
	records := node.GetClient().Query(ctx, request).Pages[0].Records
	writes := Batch{Key: GenerateToken()}
	for _, record := range records[:min(len(records), 3)] {
		writes.Writes = append(writes.Writes, random.GenerateWrite(record.ID, record.Version))
	}
	if len(writes.Writes) == 0 {
		return
	}
	w.SendBatch(ctx, random, node, writes)
	request.IsStrong = random.IsChosen(30)
	RunWithTimeout(RequestTimeout, func(ctx context.Context) { w.ChooseNode(random).GetClient().Query(ctx, request) })
}
