package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// writeFlags are the flags that put, patch and delete share.
type writeFlags struct {
	ID string `arg:"" help:"The record's id."`
	clientFlags
	IfVersion      *uint64 `once:"one version" placeholder:"N" help:"Fail unless the record has this version. 0 requires it to be absent."`
	SourceVersion  *uint64 `once:"one version" placeholder:"N" help:"Skip the write unless N is above the id's stored source version."`
	IdempotencyKey string  `placeholder:"KEY" help:"Makes repeating this command safe for 10 minutes."`
}

// printResult prints response, or else appliedText or the reason why the write was skipped.
func (f *writeFlags) printResult(streams *streams, response writeResponse, appliedText string) error {
	if response.GetApplied() {
		return f.printResponse(streams, response, appliedText)
	}
	return f.printResponse(streams, response,
		fmt.Sprintf("Skipped: %s has the same or a higher source version.\n", escapeText(f.ID)))
}

type writeResponse interface {
	proto.Message
	GetApplied() bool
}

// changeFlags are the flags that put and patch share.
type changeFlags struct {
	writeFlags
	Body           string   `arg:"" optional:"" help:"The change in the JSON form of the HTTP API, or @FILE, or - for standard input. Flags take precedence."`
	Field          []string `short:"f" sep:"none" placeholder:"NAME=VALUE" help:"A field, typed by the cluster's schema. A list is comma-separated or a JSON array. Repeatable."`
	Embedding      *string  `once:"one embedding" placeholder:"NUMBERS" help:"Comma-separated numbers or a JSON array, or @FILE, or - for standard input."`
	NamedEmbedding []string `sep:"none" placeholder:"NAME=NUMBERS" help:"A named embedding, in the forms of --embedding. null removes it. Repeatable."`
	Payload        *string  `once:"one JSON value" placeholder:"JSON" help:"Any JSON value, or @FILE, or - for standard input."`
}

func (f *changeFlags) isEmpty() bool {
	return f.Body == "" && len(f.Field)+len(f.NamedEmbedding) == 0 && f.Embedding == nil && f.Payload == nil
}

// overrideChange applies the flags to a change decoded from the body.
func (f *changeFlags) overrideChange(ctx context.Context, streams *streams, change *lagboundv1.PatchRequest) (err error) {
	change.Id, change.IdempotencyKey = f.ID, f.IdempotencyKey
	overrideWith(&change.IfVersion, f.IfVersion)
	overrideWith(&change.SourceVersion, f.SourceVersion)
	if f.Embedding != nil {
		if change.Embedding, err = readEmbedding(streams, *f.Embedding); err != nil {
			return err
		}
		change.ClearEmbedding = change.Embedding == nil
	}
	if change.Embeddings, err = readNamedEmbeddings(streams, f.NamedEmbedding, change.Embeddings); err != nil {
		return err
	}
	if f.Payload != nil {
		if change.Payload, err = readPayload(streams, *f.Payload); err != nil {
			return err
		}
		change.ClearPayload = change.Payload == ""
	}
	change.Fields, err = f.overrideFields(ctx, change.Fields, f.Field)
	return err
}

// overrideFields returns fields, which may be nil, with the values of NAME=VALUE assignments.
func (f *clientFlags) overrideFields(ctx context.Context, fields client.Fields, assignments []string) (client.Fields, error) {
	if fields == nil {
		fields = client.Fields{}
	}
	if len(assignments) == 0 {
		return fields, nil
	}
	fieldTypes, err := f.fetchFieldTypes(ctx, assignments)
	if err != nil {
		return nil, err
	}
	assigned, err := parseFields(assignments, fieldTypes)
	maps.Copy(fields, assigned)
	return fields, err
}

func clearFields(fields client.Fields, names []string) error {
	for _, name := range names {
		if fields[name].GetKind() != nil {
			return newInvalidArgument("field %q is both set and cleared", name)
		}
		fields[name] = client.Null()
	}
	return nil
}

// fetchFieldTypes needs the metadata group only for a name that a node's copy of the schema
// lacks, because a declared field never changes.
func (f *clientFlags) fetchFieldTypes(ctx context.Context, assignments []string) (map[string]string, error) {
	status, err := callCluster(ctx, f, (*client.Client).Status, &lagboundv1.StatusRequest{})
	isUndeclared := func(assignment string) bool {
		name, _, hasValue := strings.Cut(assignment, "=")
		return hasValue && status.GetSchema().GetFields()[name] == ""
	}
	if err == nil && slices.ContainsFunc(assignments, isUndeclared) {
		status, err = callCluster(ctx, f, (*client.Client).Status, &lagboundv1.StatusRequest{Linearizable: true})
	}
	return status.GetSchema().GetFields(), err
}

// parseFields converts NAME=VALUE assignments to the types in fieldTypes.
func parseFields(assignments []string, fieldTypes map[string]string) (client.Fields, error) {
	fields := client.Fields{}
	for _, assignment := range assignments {
		name, text, hasValue := strings.Cut(assignment, "=")
		switch {
		case !hasValue:
			return nil, newInvalidArgument("--field is %q, expected NAME=VALUE", assignment)
		case fieldTypes[name] == record.KeywordList.String():
			keywords, err := rowformat.ParseKeywordList(text, ",")
			if err != nil {
				return nil, newInvalidArgument("--field %s%v", name, err)
			}
			fields[name] = client.KeywordList(slices.Concat(fields[name].GetKeywordList().GetKeywords(), keywords)...)
		case fields[name] != nil:
			return nil, newInvalidArgument("--field %s is given twice", name)
		case fieldtype.Find(fieldTypes[name]) != nil:
			value, err := fieldtype.Find(fieldTypes[name]).ParseText(text)
			if err != nil {
				return nil, newInvalidArgument("--field %s%v", name, err)
			}
			fields[name] = value
		default:
			return nil, newInvalidArgument("field %q is not in the schema, expected one of: %s",
				name, strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
		}
	}
	return fields, nil
}
