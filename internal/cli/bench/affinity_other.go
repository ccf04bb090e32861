//go:build !linux

package bench

import "errors"

var errNoAffinity = errors.New("--cpus-per-node requires Linux")

func listAllowedCPUs() ([]int, error) { return nil, errNoAffinity }

func pinProcess(int, []int) error { return errNoAffinity }
