package wire

import (
	"errors"

	"github.com/wayfern/wayfern/internal/flow"
)

// GetPriority returns the priority of the operation that request belongs to.
func GetPriority(request Message) flow.Priority {
	switch request := request.(type) {
	case *Query:
		return request.Priority
	case *DelegatedRead:
		return request.Priority
	}
	return 0
}

// NewOverloadFailure refuses a request whose priority is at most threshold.
func NewOverloadFailure(threshold flow.Threshold) *Failure {
	return &Failure{Reason: FailureBusy, Detail: "the server is overloaded", Threshold: threshold}
}

// GetBusyFailure returns the Failure in err if its reason is FailureBusy, or else nil.
func GetBusyFailure(err error) *Failure {
	if failure, isFailure := errors.AsType[*Failure](err); isFailure && failure.Reason == FailureBusy {
		return failure
	}
	return nil
}
