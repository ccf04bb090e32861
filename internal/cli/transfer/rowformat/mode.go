package rowformat

// Mode says what a row does to the record with its id. The empty Mode means Upsert.
type Mode string

const (
	// Upsert changes the parts that the row names, and creates an absent record.
	Upsert Mode = "upsert"
	// Patch is like Upsert, but never creates a record.
	Patch Mode = "patch"
	// Replace makes the row the whole record.
	Replace Mode = "replace"
)

// MergesPayload reports whether a row's payload is an object of the members to
// change, with null for those to remove, instead of the whole payload.
func (o *ReadOptions) MergesPayload() bool { return o.Mode != Replace && len(o.PayloadColumns) > 0 }
