package version

// Feature is a format or behavior that the previous release does not understand.
type Feature struct {
	// name completes "the cluster cannot use".
	name         string
	firstVersion Version
}

// The features of Current. The next release deletes them, together with the code that runs while they are inactive.
var (
	// ResultLookups asks a leader for a write's saved results, which the previous release would take for a write.
	ResultLookups = Feature{"lookups of saved results", Current}

	// QuorumReads confirms a read barrier by any majority of the voters, with messages of its own.
	QuorumReads = Feature{"quorum reads", Current}

	// JointChanges changes two voters of a group in one joint configuration.
	JointChanges = Feature{"joint configurations", Current}

	// NearestFloat16 rounds a decimal to float16 once, which changes the fingerprint of some writes.
	NearestFloat16 = Feature{"the nearest float16 of a decimal", Current}

	// TextAnalyzers gives a text index an analyzer of version 2.
	TextAnalyzers = Feature{"text analyzers of version 2", Current}

	// RepeatedSynonyms counts a synonym of a phrase once, also if several phrases or groups supply it.
	RepeatedSynonyms = Feature{"a phrase that has more than 32 synonyms if repeated ones count", Current}

	// LongTextQueries sends nodes every term of a text query.
	LongTextQueries = Feature{"text queries of over 32 terms", Current}

	// RetainedJobs makes each shard remember a job for as long as it is active, however many later ones finish.
	RetainedJobs = Feature{"jobs that outlast 63 later ones", Current}

	// IdempotentJobs tells clients that every node honors the idempotency key of a purge or an update.
	IdempotentJobs = Feature{"retries of purges and updates", Current}

	// OmittedTextFields removes a dropped field from the text index in place.
	OmittedTextFields = Feature{"the drop of one of several text fields", Current}

	// FormerReplicas bounds the keys of the replicas that have moved away from a member, and that it may still have.
	FormerReplicas = Feature{"the bounds on former replicas", Current}

	// TooSlowNodes records the nodes whose replicas are re-created because they cannot catch up.
	TooSlowNodes = Feature{"the replacement of a node that cannot catch up", Current}

	// ResultTables stages a snapshot's saved results and delete markers as tables, which its install does not copy.
	ResultTables = Feature{"staged tables of saved results", Current}
)
