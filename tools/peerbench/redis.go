package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const redisKey = "listings"

// redisSystem has one vector set, with 8-bit vectors and the fields as attributes.
type redisSystem struct {
	client    *redis.Client
	generator *workload.Generator
}

func connectRedis(ctx context.Context, address string, generator *workload.Generator) (system, error) {
	client := redis.NewClient(&redis.Options{
		Addr: address, ReadTimeout: waitTimeout, WriteTimeout: waitTimeout, PoolSize: 64,
	})
	return &redisSystem{client, generator}, client.Ping(ctx).Err()
}

func encodeEmbedding(embedding []float32) []byte { return record.Embedding{}.AppendValues(embedding) }

// writeBatch uses a transaction, so that a batch takes one fsync.
func (r *redisSystem) writeBatch(ctx context.Context, changes []model.Change) error {
	pipeline := r.client.TxPipeline()
	for _, change := range changes {
		id, fields := change.Listing.FormatID(), r.generator.ComputeFields(change.Listing)
		attributes := fmt.Sprintf(`{"category":%q,"price":%d,"seller":%q,"expires_at":%d}`,
			fields.Category, fields.Price, fields.Seller, fields.ExpiresAt)
		switch change.Kind {
		case workload.Delete:
			pipeline.Do(ctx, "VREM", redisKey, id)
		case workload.PriceEdit:
			pipeline.Do(ctx, "VSETATTR", redisKey, id, attributes)
		default:
			embedding := encodeEmbedding(r.generator.ComputeEmbedding(change.Listing))
			pipeline.Do(ctx, "VADD", redisKey, "FP32", embedding, id, "Q8", "EF", 100, "M", 16, "SETATTR", attributes)
		}
	}
	_, err := pipeline.Exec(ctx)
	return err
}

// purgeExpired uses ids, because a vector set cannot delete by filter.
func (r *redisSystem) purgeExpired(ctx context.Context, _ int64, ids []string) error {
	for chunk := range slices.Chunk(ids, 1000) {
		pipeline := r.client.TxPipeline()
		for _, id := range chunk {
			pipeline.Do(ctx, "VREM", redisKey, id)
		}
		if _, err := pipeline.Exec(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilSearchable has nothing to wait for, because Redis indexes a change before it answers.
func (*redisSystem) waitUntilSearchable(context.Context) error { return nil }

func (r *redisSystem) waitUntilSettled(ctx context.Context) error {
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		info, err := r.client.Info(ctx, "persistence").Result()
		return strings.Contains(info, "aof_rewrite_in_progress:0"), err
	})
}

func (r *redisSystem) countRecords(ctx context.Context) (int64, error) {
	return r.client.Do(ctx, "VCARD", redisKey).Int64()
}

func (*redisSystem) listMethods() [][]setting {
	return [][]setting{{{method: "exact"}}, listSettings("ef", resultCount, 10_000)}
}

func formatRedisFilter(filter workload.Filter) string {
	var clauses []string
	if filter.Seller != "" {
		clauses = append(clauses, fmt.Sprintf(".seller == %q", filter.Seller))
	}
	if len(filter.Categories) == 1 {
		clauses = append(clauses, fmt.Sprintf(".category == %q", filter.Categories[0]))
	} else if len(filter.Categories) > 1 {
		list, _ := json.Marshal(filter.Categories) // Strings always have an encoding.
		clauses = append(clauses, ".category in "+string(list))
	}
	if filter.Price != (workload.Range{}) {
		clauses = append(clauses, fmt.Sprintf(".price >= %d and .price < %d", filter.Price.Min, filter.Price.End))
	}
	return strings.Join(clauses, " and ")
}

func (r *redisSystem) searchNearest(ctx context.Context, search workload.Search, s setting) ([]string, error) {
	command := []any{"VSIM", redisKey, "FP32", encodeEmbedding(search.Embedding), "COUNT", resultCount}
	if filter := formatRedisFilter(search.Filter); filter != "" {
		command = append(command, "FILTER", filter)
	}
	if s.method == "exact" {
		command = append(command, "TRUTH")
	} else {
		// With the default FILTER-EF, a selective search stops before it has resultCount matches.
		command = append(command, "EF", s.effort, "FILTER-EF", 1_000_000)
	}
	return r.client.Do(ctx, command...).StringSlice()
}
