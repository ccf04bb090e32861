package inflight

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// Class selects a request's share of the budget.
type Class memory.Class

const (
	// Read is a request that has no effect, so its response may be refused too.
	Read = Class(memory.Reads)
	// Write is a change to records. It is refused first.
	Write = Class(memory.Writes)
	// Delete is the deletion of one record.
	Delete = Class(memory.Deletes)
	// Control is a health, status or administrative request. It is refused last.
	Control = Class(memory.Control)
	// ElasticWrite is a Write that is bulk work. It does not count toward the backlog for which other writes wait.
	ElasticWrite = Class(memory.ElasticWrites)
)

func (c Class) isMutation() bool { return c == Write || c == Delete || c == ElasticWrite }

// ApplyElasticHeader returns the class of a request of class c that has values in its lagboundv1.ElasticHeader.
func (c Class) ApplyElasticHeader(values []string) Class {
	if c == Write && slices.Contains(values, "true") {
		return ElasticWrite
	}
	return c
}

// GetClass returns the class of an RPC of the public service, such as "Put".
func GetClass(rpcName string) Class {
	switch rpcName {
	case "Put", "Patch", "Write", "RestoreRecords":
		return Write
	case "Delete":
		return Delete
	case "Get", "Read", "Query", "Count", "Facets", "Search", "Suggest", "ReadChanges", "ReadBackup":
		return Read
	default:
		return Control
	}
}

// CheckCallStart refuses a change to records or an administrative request whose call may be outdated, by the values of its
// lagboundv1.CallStartHeader. A server calls it after it has read the request, whose end may be delayed too.
func (c Class) CheckCallStart(values []string) error {
	if c == Read {
		return nil
	}
	return callstart.CheckHeader(values)
}

// ConvertError returns the client's view of an error from the service. An error
// of unknown origin never claims that a change was not applied.
func (c Class) ConvertError(err error) *apierror.Error {
	if c == Read {
		return apierror.From(err, apierror.Unavailable)
	}
	return apierror.From(err, apierror.OutcomeUnknown)
}
