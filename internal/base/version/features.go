package version

// Feature is a format or behavior that the previous release does not understand.
type Feature struct {
	// name completes "the cluster cannot use".
	name         string
	firstVersion Version
}

// The features of Current. The next release deletes them, together with the code that runs while they are inactive.
var (
	// Epochs identifies each leadership in log entries, record versions and change feed cursors.
	Epochs = Feature{"leadership epochs", Current}

	// ConfirmedStart lets a local stamp confirm that a node's disk is current.
	ConfirmedStart = Feature{"local stamps", Current}

	// SuspendedExpiry stores a schedule that starts no purge until it is set again.
	SuspendedExpiry = Feature{"a suspended expiry schedule", Current}

	// SourceVersions orders the writes of an id by the caller's own versions, and remembers those of deleted ids.
	SourceVersions = Feature{"source_version", Current}

	// Increments adds to int64 fields.
	Increments = Feature{"increment", Current}

	// Updates adds jobs that patch the matches of a filter.
	Updates = Feature{"updates by filter", Current}

	// FeedSelection adds partitions and existing records to the change feed.
	FeedSelection = Feature{"partition or with_existing in the change feed", Current}

	// LinkReports tells a leader which of its followers reach all voters.
	LinkReports = Feature{"reports of broken links", Current}

	// SpareNodes marks the members that wait for the loss of another.
	SpareNodes = Feature{"spare nodes", Current}

	// IndexShipping lets a node without an index fetch another's checkpoint.
	IndexShipping = Feature{"transfers of index checkpoints", Current}

	// RecordFormat adds logical field types and a list of parts to records and operations.
	RecordFormat = Feature{"the field types of release 0.6.0", Current}

	// NamedEmbeddings adds and drops embeddings, and stores them as float16.
	NamedEmbeddings = Feature{"named embeddings", Current}

	// PackedEmbeddings tells clients that they may send embeddings as bytes to any node.
	PackedEmbeddings = Feature{"packed embeddings", Current}

	// SkippedRefreshes keeps a checkpoint's segments for several cycles, in which the previous release would add a copy each.
	SkippedRefreshes = Feature{"skipped refreshes", Current}

	// SharedBlobs lets the store keep its blobs in the files of the Raft log.
	SharedBlobs = Feature{"shared blobs", Current}

	// QueryBatches sends the calls of concurrent index queries in batch messages, and lets a node pass such a query to
	// the coordinator whose turn it is.
	QueryBatches = Feature{"batched queries", Current}

	// Boosts multiplies the scores of a search.
	Boosts = Feature{"boosts", Current}

	// ShortCodes stores 4-bit codes in the index and its checkpoints.
	ShortCodes = Feature{"4-bit codes", Current}

	// OrderLists sorts a query by several fields.
	OrderLists = Feature{"several keys in order_by", Current}

	// EmbeddingConditions lets a filter test whether a record has an embedding.
	EmbeddingConditions = Feature{"$embedding in a filter", Current}
)
