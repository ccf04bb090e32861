// Package request validates public requests and converts them to and from the
// types of package record. Every error is an *apierror.Error, and that of an invalid
// request has the code InvalidArgument.
package request

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

func newInvalidError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

func newTooLargeError(parameter string, size, limit int) error {
	return apierror.NewTooLarge("%s has %d bytes, above the limit of %d", parameter, size, limit)
}

// addParameter prefixes the message of err with the path of a parameter, so that
// the path is formatted only on failure.
func addParameter(err error, format string, arguments ...any) error {
	named := *apierror.From(err, apierror.InvalidArgument)
	named.Message = fmt.Sprintf(format, arguments...) + named.Message
	return &named
}

func newSchemaError(code apierror.Code, format string, arguments ...any) error {
	err := apierror.New(code, format, arguments...)
	err.DependsOnSchema = true
	return err
}
