package inflight

import (
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Class decides how much of the budget may be in use when a request is admitted.
type Class int

const (
	// Write is a change to records. It is refused first.
	Write Class = iota
	// Read is a request that has no effect, so its response may be refused too.
	Read
	// Control is a health, status or administrative request. It is refused last.
	Control
)

// GetClass returns the class of an RPC of the public service, such as "Put".
func GetClass(rpcName string) Class {
	switch rpcName {
	case "Put", "Patch", "Delete", "Write", "RestoreRecords":
		return Write
	case "Get", "Read", "Query", "Count", "Search", "ReadChanges", "ReadBackup":
		return Read
	default:
		return Control
	}
}

// ConvertError returns the client's view of an error from the service. An error
// of unknown origin never claims that a change was not applied.
func (c Class) ConvertError(err error) *apierror.Error {
	if c == Read {
		return apierror.From(err, apierror.Unavailable)
	}
	return apierror.From(err, apierror.OutcomeUnknown)
}
