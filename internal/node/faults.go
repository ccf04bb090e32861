//go:build faults

package node

import (
	"fmt"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/faultinject"
)

const loggedTimeFactorVariable = "LAGBOUND_LOGGED_TIME_FACTOR"

// init replaces vfs.Default rather than Config.FS, so that Run still sets the
// process's memory limit.
func init() {
	if text := os.Getenv(loggedTimeFactorVariable); text != "" {
		var err error
		if failpoint.LoggedTimeFactor, err = strconv.ParseUint(text, 10, 32); err != nil {
			panic(fmt.Sprintf("%s=%s: %v", loggedTimeFactorVariable, text, err))
		}
	}
	directory := os.Getenv(faultinject.DirectoryVariable)
	if directory == "" {
		return
	}
	injector, err := faultinject.Start(directory)
	if err != nil {
		panic(fmt.Sprintf("%s=%s: %v", faultinject.DirectoryVariable, directory, err))
	}
	vfs.Default, dialPeer = injector.WrapFS(vfs.Default), injector.Dial
	failpoint.SetHook(injector.ReachFailpoint)
}
