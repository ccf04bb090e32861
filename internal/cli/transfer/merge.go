package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// payloadReadCount keeps a read of the largest payloads within a small node's request memory.
const payloadReadCount = 100

// minUnusedVersion is above the version of every record.
const minUnusedVersion = 1 << 62

var errNotObject = errors.New("the stored payload is not a JSON object, so --payload-columns cannot add to it: " +
	"clear the payload, or use --mode replace")

// canCombine reports whether combineOperations is exact for every stored source version. If that lies between
// those of earlier and later, only later applies, so it must replace all that earlier sets.
func canCombine(earlier, later *lagboundv1.Operation, mergesPayload bool) bool {
	if earlier.SourceVersion == nil || later.SourceVersion == nil {
		return earlier.SourceVersion == later.SourceVersion
	}
	if isOutdated(earlier, later) {
		return true
	}
	if lagboundv1.IsUnreadEmbedding(later.Embedding) || later.Payload == lagboundv1.UnreadPayload || mergesPayload ||
		len(earlier.Embeddings)+len(later.Embeddings) > 0 {
		return false
	}
	if later.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT {
		return true
	}
	for name := range earlier.Fields {
		if later.Fields[name] == nil {
			return false
		}
	}
	return (len(later.Embedding) > 0 || later.ClearEmbedding || len(earlier.Embedding) == 0 && !earlier.ClearEmbedding) &&
		(later.Payload != "" || later.ClearPayload || earlier.Payload == "" && !earlier.ClearPayload)
}

// isOutdated reports whether the cluster would skip later after earlier.
func isOutdated(earlier, later *lagboundv1.Operation) bool {
	return later.SourceVersion != nil && later.GetSourceVersion() <= earlier.GetSourceVersion()
}

// combineOperations returns one operation with the effect of earlier and then later. It may modify both.
func combineOperations(earlier, later *lagboundv1.Operation, mergesPayload bool) *lagboundv1.Operation {
	for name, embedding := range earlier.Embeddings {
		if replacement := later.Embeddings[name]; replacement == nil || lagboundv1.IsUnreadEmbedding(replacement.Values) {
			if later.Embeddings == nil {
				later.Embeddings = map[string]*lagboundv1.Embedding{}
			}
			later.Embeddings[name] = embedding
		}
	}
	earlier.Embeddings = later.Embeddings
	if lagboundv1.IsUnreadEmbedding(later.Embedding) || later.KeepsOmittedEmbedding() {
		later.Embedding, later.ClearEmbedding = earlier.Embedding, earlier.ClearEmbedding
	}
	if later.Payload == lagboundv1.UnreadPayload {
		later.Payload, later.ClearPayload = earlier.Payload, earlier.ClearPayload
	}
	if later.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT {
		return later
	}
	earlier.SourceVersion = later.SourceVersion
	maps.Copy(earlier.Fields, later.Fields)
	if later.ClearEmbedding || len(later.Embedding) > 0 {
		earlier.Embedding, earlier.ClearEmbedding = later.Embedding, later.ClearEmbedding
	}
	switch {
	case mergesPayload && earlier.Payload != "" && later.Payload != "":
		// mergePayload applies repeated keys in order.
		earlier.Payload = strings.TrimSuffix(earlier.Payload, "}") + "," + strings.TrimPrefix(later.Payload, "{")
	case later.ClearPayload || later.Payload != "":
		earlier.Payload, earlier.ClearPayload = later.Payload, later.ClearPayload
	}
	return earlier
}

// payloadMember is a member of a JSON object. text is its key and value, exactly as written.
type payloadMember struct {
	key, text string
	isNull    bool
}

// parseMembers returns the members of object, which is valid JSON or empty.
func parseMembers(object string) ([]payloadMember, error) {
	if object == "" {
		return nil, nil
	}
	tokens := jsontext.NewDecoder(strings.NewReader(object), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if token, err := tokens.ReadToken(); err != nil || token.Kind() != '{' {
		return nil, errNotObject
	}
	var members []payloadMember
	for tokens.PeekKind() != '}' {
		start := tokens.InputOffset()
		token, err := tokens.ReadToken()
		if err != nil {
			return nil, err
		}
		key := token.String()
		value, err := tokens.ReadValue()
		if err != nil {
			return nil, err
		}
		text := strings.TrimLeft(object[start:tokens.InputOffset()], ", \t\r\n")
		members = append(members, payloadMember{key, text, value.Kind() == 'n'})
	}
	return members, nil
}

// mergePayload sets the members of the object changes in the object stored, and
// removes those that are null in changes. The result is empty if no member is left.
func mergePayload(stored, changes string) (string, error) {
	members, storedError := parseMembers(stored)
	changedMembers, changesError := parseMembers(changes)
	if err := errors.Join(storedError, changesError); err != nil {
		return "", err
	}
	for _, changed := range changedMembers {
		hasKey := func(member payloadMember) bool { return member.key == changed.key }
		index := slices.IndexFunc(members, hasKey)
		if index < 0 {
			index = len(members)
		}
		members = slices.DeleteFunc(members, hasKey)
		if !changed.isNull {
			members = slices.Insert(members, index, changed)
		}
	}
	if len(members) == 0 {
		return "", nil
	}
	texts := make([]string, len(members))
	for index, member := range members {
		texts[index] = member.text
	}
	return "{" + strings.Join(texts, ",") + "}", nil
}

// mergeStoredPayloads merges the payloadMembers of updates into the stored payloads,
// and makes those operations conditional on the versions that it read.
func mergeStoredPayloads(ctx context.Context, cluster Cluster, updates []*update) error {
	updates = slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return u.payloadMembers == "" })
	return readRecords(ctx, cluster, updates, false, func(pending *update, stored *lagboundv1.Record) {
		payload, err := mergePayload(stored.GetPayload(), pending.payloadMembers)
		if err != nil {
			pending.rejectionCause = err.Error()
			return
		}
		operation := pending.operation
		operation.Payload, operation.ClearPayload, operation.IfVersion = payload, payload == "", new(stored.GetVersion())
		if pending.isKeyIndexUnknown {
			operation.IfVersion = new(minUnusedVersion + rand.Uint64N(minUnusedVersion))
		}
	})
}

// readRecords calls visit with each update and its record, which is nil if it is absent.
func readRecords(
	ctx context.Context, cluster Cluster, updates []*update, withEmbedding bool, visit func(*update, *lagboundv1.Record),
) error {
	for chunk := range slices.Chunk(updates, payloadReadCount) {
		response, err := cluster.Read(ctx, &lagboundv1.ReadRequest{Ids: listIDs(chunk), WithEmbedding: withEmbedding})
		if err != nil {
			return err
		}
		if len(response.GetRecords()) != len(chunk) {
			return fmt.Errorf("a read of %d ids returned %d results", len(chunk), len(response.GetRecords()))
		}
		for index, pending := range chunk {
			visit(pending, response.Records[index].GetRecord())
		}
	}
	return nil
}
