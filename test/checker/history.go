// Package checker records what clients send to a cluster and get back, and checks
// that history against the promises in docs/reference/guarantees.md. It uses only the public
// API, and shares no logic with the server.
package checker

import (
	"encoding/json"
	"math"
	"os"
	"time"
)

// never is the end of an operation that may take effect at any later time.
const never = time.Duration(math.MaxInt64)

// History is everything that the clients of one initially empty cluster observed.
type History struct {
	Seed        uint64
	LagBound    time.Duration
	MemoryLimit int64

	Writes    []*Write
	Reads     []Read
	Queries   []Query
	Purges    []*Purge
	Statuses  []Status
	Feeds     []*Feed
	Snapshots []Snapshot
	// InitialShardCount is the number of shards before any split. It is required if a query allows partial results.
	InitialShardCount uint64
	// ChildRanges maps the ID of a split's child to the range with which it was created.
	ChildRanges map[uint64]HashRange
	// RebuiltIndexes are the fields whose indexes were dropped and added again.
	RebuiltIndexes []string
	// OutdatedRuns are the periods in which a node ran a release that its cluster no longer allows.
	OutdatedRuns []OutdatedRun
	// PeakMemory maps a node's name to its highest resident set size in bytes.
	PeakMemory map[string]int64
	// Convergence is nil if the run ended before its faults were healed.
	Convergence *Convergence
	// Events describe the faults, for the reader of a saved history.
	Events []Event
}

// OutdatedRun is one element of History.OutdatedRuns.
type OutdatedRun struct {
	Node       string
	Start, End time.Duration
}

// Code is an error code of the API, one of the codes below, or "" for success.
type Code string

// The codes that the checks distinguish.
const (
	NotFound         Code = "NOT_FOUND"
	VersionConflict  Code = "VERSION_CONFLICT"
	Overloaded       Code = "OVERLOADED"
	Unavailable      Code = "UNAVAILABLE"
	OutcomeUnknown   Code = "OUTCOME_UNKNOWN"
	CapacityExceeded Code = "CAPACITY_EXCEEDED"
	InvalidArgument  Code = "INVALID_ARGUMENT"
	CursorExpired    Code = "CURSOR_EXPIRED"
	// Skipped is any refusal after the batch's previous operation on the id was evaluated and refused.
	Skipped Code = "SKIPPED"
	// NotSent means that no connection was available.
	NotSent Code = "NOT_SENT"
	// NoResponse is a timeout or a lost connection after the request was sent.
	NoResponse Code = "NO_RESPONSE"
	// Malformed is a response that the API does not describe.
	Malformed Code = "MALFORMED"
)

// IsUnknown reports whether a write that failed with c may have been applied.
func (c Code) IsUnknown() bool { return c == OutcomeUnknown || c == NoResponse || c == Malformed }

// Call is one request to one node. Its times count from the start of the history
// on the client's monotonic clock.
type Call struct {
	Node         string
	Start, End   time.Duration
	Code         Code   `json:",omitempty"`
	Message      string `json:",omitempty"`
	RetryAfterMs uint32 `json:",omitempty"`
}

// WriteKind is the type of a write.
type WriteKind string

// The kinds of writes.
const (
	Put    WriteKind = "put"
	Patch  WriteKind = "patch"
	Delete WriteKind = "delete"
)

// Write is one operation. Its attempts are sequential and share an idempotency key.
type Write struct {
	Kind    WriteKind
	ID      string
	Content Content `json:",omitzero"`
	// Parts are those that a patch names.
	Parts     Parts   `json:",omitempty"`
	IfVersion *uint64 `json:",omitempty"`
	// IsUpsert makes a patch create an absent record.
	IsUpsert bool `json:",omitempty"`
	// NamedEmbedding, if not empty, gets the vector of Content.Embedding too. The model ignores it.
	NamedEmbedding string `json:",omitempty"`
	// SourceVersion, unless 0, skips the write unless it is above the id's.
	SourceVersion uint64 `json:",omitempty"`
	// Increment is added to the price by a patch that does not name it. The sum must not be 0.
	Increment int64 `json:",omitempty"`
	// JobDoneAt is when a client first saw that the update of which this patch is a part was done, or 0.
	JobDoneAt time.Duration `json:",omitempty"`
	// HasPredecessor is set if the batch has an earlier operation on the id.
	HasPredecessor bool `json:",omitempty"`
	Attempts       []Attempt
}

// CanCreate reports whether w creates the record if it is absent.
func (w *Write) CanCreate() bool { return w.Kind == Put || w.IsUpsert }

func (w *Write) requiresRecord() bool { return w.Kind == Patch && !w.IsUpsert }

// Attempt is one result of a Write.
type Attempt struct {
	Call
	Version uint64 `json:",omitempty"`
	Found   bool   `json:",omitempty"`
	// IsOutdated is a success without an effect, because of Write.SourceVersion.
	IsOutdated bool `json:",omitempty"`
	// Price is the result of Write.Increment.
	Price int64 `json:",omitempty"`
}

// isChange reports whether result, a success of w, has changed the record.
func (w *Write) isChange(result *Attempt) bool {
	return !result.IsOutdated && (w.Kind != Delete || result.Found)
}

// GetAcknowledgment returns the first successful attempt, or nil.
func (w *Write) GetAcknowledgment() *Attempt {
	for i := range w.Attempts {
		if w.Attempts[i].Code == "" {
			return &w.Attempts[i]
		}
	}
	return nil
}

// getEarliestEffect returns the start of the first attempt that may have been
// applied, or never.
func (w *Write) getEarliestEffect() time.Duration {
	for _, attempt := range w.Attempts {
		if attempt.Code == "" || attempt.Code.IsUnknown() {
			return attempt.Start
		}
	}
	return never
}

// IsUnknown reports whether w may have been applied, but was not acknowledged.
func (w *Write) IsUnknown() bool {
	return w.GetAcknowledgment() == nil && w.getEarliestEffect() != never
}

// Record is a record in a response. Version 0 means that it is absent.
type Record struct {
	ID            string
	Version       uint64  `json:",omitempty"`
	SourceVersion uint64  `json:",omitempty"`
	Content       Content `json:",omitzero"`
	Distance      float64 `json:",omitempty"`
	Score         float64 `json:",omitempty"`
}

// Read is a key read of several ids.
type Read struct {
	Call
	Records []Record
}

// QueryKind is the type of an index query.
type QueryKind string

// The kinds of index queries.
const (
	FieldQuery QueryKind = "query"
	Count      QueryKind = "count"
	Search     QueryKind = "search"
)

// QueryRequest describes an index query.
type QueryRequest struct {
	Kind          QueryKind
	Filter        Filter `json:",omitzero"`
	IsStrong      bool   `json:",omitempty"`
	AllowsPartial bool   `json:",omitempty"`
	// Limit is a page's limit or a search's k.
	Limit int `json:",omitempty"`
	// MaxPages limits how many pages are read. 0 reads all of a field query, and one of a search.
	MaxPages     int  `json:",omitempty"`
	OrderByPrice bool `json:",omitempty"`
	// IsDescending has an effect only with OrderByPrice.
	IsDescending bool      `json:",omitempty"`
	Embedding    Embedding `json:",omitempty"`
	IsExact      bool      `json:",omitempty"`
	// Text, unless it is nil, ranks a search that has no Embedding.
	Text *TextQuery `json:",omitempty"`
	// LikeID, unless it is empty, names the record whose embedding replaces Embedding.
	LikeID string `json:",omitempty"`
	// KeepsExample requires that later pages use the first page's embedding of LikeID, as a finalized cluster does.
	KeepsExample bool `json:",omitempty"`
	// GroupField, unless it is empty, limits a search to GroupLimit records for each value.
	GroupField string `json:",omitempty"`
	GroupLimit int    `json:",omitempty"`
	// Boosts belong to a search, and Order, which replaces OrderByPrice, to a field query.
	Boosts []Boost    `json:",omitempty"`
	Order  []OrderKey `json:",omitempty"`
	// HasSummary makes a search or a field query also return its count and Facets.
	HasSummary bool `json:",omitempty"`
	// Facets make a count a request for facets.
	Facets []Facet `json:",omitempty"`
}

func (r *QueryRequest) isVectorSearch() bool { return r.Kind == Search && r.Text == nil }

// hasExactOrder reports whether a request must return its first matches.
func (r *QueryRequest) hasExactOrder() bool {
	return r.IsExact || r.Text != nil || r.OrderByPrice || r.Order != nil
}

// Query is an index query with one Page for each call. Only the last can have failed.
type Query struct {
	QueryRequest
	Pages []Page
}

// Page is one response to an index query.
type Page struct {
	Call
	Records       []Record      `json:",omitempty"`
	HasCursor     bool          `json:",omitempty"`
	Count         int           `json:",omitempty"`
	Facets        []FacetResult `json:",omitempty"`
	MissingShards []uint64      `json:",omitempty"`
	// MissingRanges is empty in a response of release 0.5.0.
	MissingRanges []HashRange `json:",omitempty"`
	// IsUnconfirmed is missing_shards_unconfirmed.
	IsUnconfirmed bool `json:",omitempty"`
}

// GetLastPage returns the page whose Code says whether the query succeeded.
func (q *Query) GetLastPage() *Page { return &q.Pages[len(q.Pages)-1] }

// Purge is a request to create a purge job.
type Purge struct {
	Call
	ID     string
	Filter Filter
	// DoneAt is when a client first saw the state done, or 0.
	DoneAt       time.Duration
	DeletedCount uint64
}

func (p *Purge) mayExist() bool { return p.Code == "" || p.Code.IsUnknown() }

func (p *Purge) getEnd() time.Duration {
	if p.DoneAt == 0 {
		return never
	}
	return p.DoneAt
}

// Status is a sample of the cluster's status.
type Status struct {
	Call
	// MaxIndexLag is the highest lag among serving replicas.
	MaxIndexLag time.Duration
	ShardIDs    []uint64 `json:",omitempty"`
}

// Convergence is the state after the faults were healed and the writes stopped.
type Convergence struct {
	// Start is when the writes had stopped. What later queries omit counts against P5.
	Start        time.Duration
	IsConsistent bool
	// VerifyResponse is the text of the response to Verify, or of its error.
	VerifyResponse string
	// VerifiedCount, StatusCount and ScannedCount are the numbers of records that
	// Verify, Status and a strong query without a filter reported.
	VerifiedCount, StatusCount, ScannedCount uint64
	TombstoneCount                           uint64
}

// Event is a step of the fault schedule.
type Event struct {
	Time        time.Duration
	Description string
}

// Save writes the history to path as JSON.
func (h *History) Save(path string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// Load reads a history that Save wrote.
func Load(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	history := &History{}
	return history, json.Unmarshal(data, history)
}
