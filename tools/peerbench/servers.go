package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	searchConcurrency = 4
	// minSearchDuration makes a pass long in comparison with clockTick.
	minSearchDuration = 500 * time.Millisecond
)

// system is the client of one empty, running server.
type system interface {
	writeBatch(ctx context.Context, changes []model.Change) error
	// purgeExpired deletes the listings whose expires_at is below cutoff, which are those of ids.
	purgeExpired(ctx context.Context, cutoff int64, ids []string) error
	// waitUntilSearchable returns when searches reflect the acknowledged changes.
	waitUntilSearchable(ctx context.Context) error
	// waitUntilSettled returns when the work that the changes left for later is done.
	waitUntilSettled(ctx context.Context) error
	countRecords(ctx context.Context) (int64, error)
	listMethods() [][]setting
	// searchNearest returns the ids of about the resultCount nearest listings.
	searchNearest(ctx context.Context, search workload.Search, s setting) ([]string, error)
}

var connectors = map[string]func(ctx context.Context, address string, generator *workload.Generator) (system, error){
	"lagbound": connectLagbound, "redis": connectRedis, "pgvector": connectPostgres,
}

// server is a system with the listings that it must have.
type server struct {
	system
	options
	name      string
	pid       int
	generator *workload.Generator
	listings  *model.Model
}

func connectServer(ctx context.Context, o options, generator *workload.Generator, argument string) (*server, error) {
	parts := strings.Split(argument, ",")
	if len(parts) != 3 || connectors[parts[0]] == nil {
		return nil, fmt.Errorf("a server is %q; expected SYSTEM,ADDRESS,PID, with lagbound, redis or pgvector", argument)
	}
	pid, err := strconv.Atoi(parts[2])
	if err != nil {
		return nil, fmt.Errorf("the PID of %q: %w", argument, err)
	}
	s := &server{options: o, name: parts[0], pid: pid, generator: generator, listings: model.New(generator, vector.Cosine, 0)}
	if s.system, err = connectors[s.name](ctx, parts[1], generator); err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", s.name, err)
	}
	return s, s.checkRecordCount(ctx)
}

func (s *server) checkRecordCount(ctx context.Context) error {
	recordCount, err := s.countRecords(ctx)
	if expected := s.listings.GetLiveCount(); err == nil && recordCount != expected {
		return fmt.Errorf("%s has %d records; expected %d", s.name, recordCount, expected)
	}
	return err
}

// runSearches sends each search once, and repeats them all until minSearchDuration has passed.
func (s *server) runSearches(
	ctx context.Context, set *searchSet, class int, selected setting,
) ([][]string, time.Duration, error) {
	searches := set.getSearches(class)
	start, err := sampleUsage(s.pid)
	if err != nil {
		return nil, 0, err
	}
	results, searchCount := make([][]string, len(searches)), 0
	for startTime := time.Now(); time.Since(startTime) < minSearchDuration; searchCount += len(searches) {
		var next atomic.Int64
		group, ctx := errgroup.WithContext(ctx)
		for range searchConcurrency {
			group.Go(func() (err error) {
				for i := int(next.Add(1)) - 1; i < len(searches) && err == nil; i = int(next.Add(1)) - 1 {
					results[i], err = s.searchNearest(ctx, searches[i].Search, selected)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, 0, err
		}
	}
	end, err := sampleUsage(s.pid)
	return results, (end.cpuTime - start.cpuTime) / time.Duration(searchCount), err
}

func compareServerSearches(ctx context.Context, o options, generator *workload.Generator, servers []*server) error {
	var contenders []*contender
	set := drawSearches(generator, o.queryCount)
	for _, s := range servers {
		checker, err := newAnswerChecker(ctx, set, generator, s.listings)
		if err != nil {
			return err
		}
		contenders = append(contenders, listContenders(s.name, s, checker)...)
	}
	return compareSearches(ctx, contenders, o.passCount)
}

func compareServers(ctx context.Context, o options, generator *workload.Generator, arguments []string) error {
	phases := strings.Split(o.phases, ",")
	for _, phase := range phases {
		if _, err := workload.FindMix(phase); err != nil && phase != "search" && phase != "purge" {
			return fmt.Errorf("-phases has %q; expected search, purge or a mix: %w", phase, err)
		}
	}
	var servers []*server
	for _, argument := range arguments {
		s, err := connectServer(ctx, o, generator, argument)
		if err != nil {
			return err
		}
		servers = append(servers, s)
	}
	err := compareLoads(ctx, servers)
	for i := 0; i < len(phases) && err == nil; i++ {
		switch phase := phases[i]; phase {
		case "search":
			err = compareServerSearches(ctx, o, generator, servers)
		case "purge":
			err = compareWrites(ctx, phase, servers, 1, (*server).sendPurge)
		default:
			err = compareWrites(ctx, phase, servers, o.passCount, func(s *server, ctx context.Context) (int, error) {
				return s.sendMix(ctx, phase)
			})
		}
	}
	return err
}
