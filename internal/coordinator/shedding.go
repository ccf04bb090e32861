package coordinator

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

var errShed = apierror.NewOverloaded(admission.ShedRetryDelay,
	"shard leaders are refusing most of this node's writes to hold the lag bound")

// AdmitWrite returns an Overloaded error for a write that a leader would probably refuse.
// The HTTP and gRPC servers call it before they read the request's body.
func (c *Coordinator) AdmitWrite() error {
	if !c.shedder.Admit(time.Now()) {
		return errShed
	}
	return nil
}

func (c *Coordinator) recordAdmission(operations []operation) {
	acceptedCount := 0
	for i := range operations {
		if err := operations[i].err; err == nil || err.Code != apierror.Overloaded {
			acceptedCount++
		}
	}
	if len(operations) > 0 {
		c.shedder.Record(time.Now(), float64(acceptedCount)/float64(len(operations)))
	}
}
