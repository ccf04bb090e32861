//go:build !linux

package diskspace

import "errors"

func isOnlyName(string, uintptr) bool { return false }

func transferFile(string, uintptr, string) error { return errors.ErrUnsupported }

func exchangeFiles(_, _ string) error { return errors.ErrUnsupported }
