package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const minRecall = 0.95

// setting selects a way to search. The zero value is the system's default.
type setting struct {
	method string
	effort int
}

func (s setting) String() string {
	switch {
	case s == setting{}:
		return "default"
	case s.effort == 0:
		return s.method
	}
	return fmt.Sprintf("%s %d", s.method, s.effort)
}

// listSettings returns settings of method whose efforts grow from first to last, by a third at most.
func listSettings(method string, first, last int) (settings []setting) {
	for effort := first; effort < last; effort = max(effort+1, effort*4/3) {
		settings = append(settings, setting{method, effort})
	}
	return append(settings, setting{method, last})
}

// searcher is a loaded server or library.
type searcher interface {
	// listMethods returns the settings of each method, in the order of their cost.
	listMethods() [][]setting
	// runSearches returns the ids that each search of class found, and the mean CPU time of a search.
	runSearches(ctx context.Context, set *searchSet, class int, s setting) ([][]string, time.Duration, error)
}

// contender is one column of the table of searches.
type contender struct {
	name     string
	searcher searcher
	checker  *answerChecker
	// isTuned is false for a contender that uses its default setting.
	isTuned bool
	// results has an element for each class.
	results []classResult
}

type classResult struct {
	setting      setting
	milliseconds []float64
	lowestRecall float64
}

// listContenders returns the tuned contender, and for Lagbound also one with the default setting.
func listContenders(name string, s searcher, checker *answerChecker) (contenders []*contender) {
	if name == "lagbound" {
		contenders = append(contenders, &contender{name: name + ", default", searcher: s, checker: checker})
	}
	return append(contenders, &contender{name: name, searcher: s, checker: checker, isTuned: true})
}

func (c *contender) measureClass(
	ctx context.Context, class int, s setting,
) (recall float64, cpuTime time.Duration, err error) {
	label := fmt.Sprintf("%s: %s: %s", c.name, c.checker.classNames[class], s)
	results, cpuTime, err := c.searcher.runSearches(ctx, c.checker.searchSet, class, s)
	if err == nil {
		recall, err = c.checker.computeRecall(class, results)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("%s: %w", label, err)
	}
	log.Printf("%s: recall %.3f in %s", label, recall, cpuTime)
	return recall, cpuTime, nil
}

// findSetting returns the cheapest setting that reaches minRecall, or else the one with the highest recall.
func (c *contender) findSetting(ctx context.Context, class int) (best setting, _ error) {
	bestRecall, bestTime := 0.0, time.Duration(math.MaxInt64)
	for _, method := range c.searcher.listMethods() {
		for _, s := range method {
			recall, cpuTime, err := c.measureClass(ctx, class, s)
			if err != nil {
				return best, err
			}
			if bestRecall >= minRecall && cpuTime > bestTime {
				break
			}
			if recall >= min(minRecall, bestRecall) {
				best, bestRecall, bestTime = s, recall, cpuTime
			}
			if recall >= minRecall {
				break
			}
		}
	}
	return best, nil
}

func (c *contender) tuneClasses(ctx context.Context) (err error) {
	c.results = make([]classResult, len(c.checker.classNames))
	for class := 0; class < len(c.results) && err == nil; class++ {
		if c.results[class].lowestRecall = 1; c.isTuned {
			c.results[class].setting, err = c.findSetting(ctx, class)
		}
	}
	return err
}

// compareSearches tunes the contenders concurrently, and then times them in turn.
func compareSearches(ctx context.Context, contenders []*contender, passCount int) error {
	group, tuningCtx := errgroup.WithContext(ctx)
	for _, c := range contenders {
		group.Go(func() error { return c.tuneClasses(tuningCtx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	classNames := contenders[0].checker.classNames
	for range passCount {
		for class := range classNames {
			for _, c := range contenders {
				result := &c.results[class]
				recall, cpuTime, err := c.measureClass(ctx, class, result.setting)
				if err != nil {
					return err
				}
				result.milliseconds = append(result.milliseconds, cpuTime.Seconds()*1000)
				result.lowestRecall = min(result.lowestRecall, recall)
			}
		}
	}
	printSearches(classNames, contenders)
	return nil
}

func printSearches(classNames []string, contenders []*contender) {
	header := []string{"CPU ms per search, recall, setting"}
	for _, c := range contenders {
		header = append(header, c.name)
	}
	printHeader(header...)
	for class, name := range classNames {
		row := []string{name}
		for _, c := range contenders {
			result := c.results[class]
			cell := fmt.Sprintf("%s, %.3f, %s", formatSamples(result.milliseconds), result.lowestRecall, result.setting)
			row = append(row, strings.TrimSuffix(cell, ", default"))
		}
		printRow(row...)
	}
}
