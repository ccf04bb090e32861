package admission

// QueryClass separates the index queries whose costs differ, so that an overload of one kind neither
// delays nor refuses the others. See journal/query-classes.md.
type QueryClass uint8

const (
	// PlainQueries are in no other class.
	PlainQueries QueryClass = iota
	// SummaryQueries have a count or facets.
	SummaryQueries
	// LargeQueries are exact searches, and the requests for more than MaxPlainResultCount records.
	LargeQueries
	// QueryClassCount is the number of classes.
	QueryClassCount
)

// MaxPlainResultCount is the highest k or limit outside LargeQueries.
const MaxPlainResultCount = 256

// ClassifyQuery returns the class of a request for resultCount records.
func ClassifyQuery(resultCount int, isExact, hasSummary bool) QueryClass {
	switch {
	case isExact || resultCount > MaxPlainResultCount:
		return LargeQueries
	case hasSummary:
		return SummaryQueries
	}
	return PlainQueries
}

// QueryQueueName is in the message of every refusal by a saturated queue of plain queries, at a replica or a coordinator.
const QueryQueueName = "index queries"
