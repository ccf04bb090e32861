package driver

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// SeedRange is a flag.Value for the seeds from First to Last.
type SeedRange struct{ First, Last uint64 }

func (r *SeedRange) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// Set parses N or FIRST-LAST.
func (r *SeedRange) Set(text string) error {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstError := strconv.ParseUint(firstText, 10, 63)
	last, lastError := strconv.ParseUint(lastText, 10, 63)
	if err := errors.Join(firstError, lastError); err != nil {
		return err
	}
	if first > last {
		return fmt.Errorf("the first seed is %d, expected at most the last, %d", first, last)
	}
	r.First, r.Last = first, last
	return nil
}

// RunSubtests runs a parallel subtest for each seed.
func (r *SeedRange) RunSubtests(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := r.First; seed <= r.Last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}
