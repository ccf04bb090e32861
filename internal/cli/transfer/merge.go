package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// payloadReadCount keeps a read of the largest payloads within a small node's request memory.
const payloadReadCount = 100

// minUnusedVersion is above the version of every record.
const minUnusedVersion = 1 << 62

var errNotObject = errors.New("the stored payload is not a JSON object, so --payload-columns cannot add to it: " +
	"clear the payload, or use --mode replace")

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
func mergeStoredPayloads(ctx context.Context, cluster Cluster, schema *record.Schema, updates []*update) error {
	updates = slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return !u.isMerge() })
	return readRecords(ctx, cluster, updates, false, func(pending *update, stored *lagboundv1.Record) {
		operation := pending.operation
		// The cluster skips an outdated row before any other check. Its operation is the same in every attempt.
		if operation.SourceVersion != nil && operation.GetSourceVersion() <= stored.GetSourceVersion() {
			operation.Payload, operation.ClearPayload, operation.IfVersion = "", false, new(uint64(minUnusedVersion))
			return
		}
		if pending.combinedRows != nil {
			// The impossible version shows whether an earlier attempt has applied the rows, and prevents a delayed one.
			if pending.needsSeparateRounds = !areAllValid(schema, pending.combinedRows, stored); pending.needsSeparateRounds {
				operation.Payload, operation.ClearPayload, operation.IfVersion = "", false, drawUnusedVersion()
				return
			}
		}
		payload, err := mergePayload(stored.GetPayload(), pending.payloadMembers)
		if err != nil {
			pending.rejectRow(err.Error())
			return
		}
		operation.Payload, operation.ClearPayload, operation.IfVersion = payload, payload == "", new(stored.GetVersion())
		if pending.isKeyIndexUnknown {
			operation.IfVersion = drawUnusedVersion()
		}
	})
}

// drawUnusedVersion returns an if_version that no record has, and that no earlier attempt had.
func drawUnusedVersion() *uint64 { return new(minUnusedVersion + rand.Uint64N(minUnusedVersion)) }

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
