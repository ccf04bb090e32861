package main

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	createTable = `CREATE EXTENSION IF NOT EXISTS vector;
CREATE TABLE listings (id text PRIMARY KEY, seller text, category text, price bigint, expires_at bigint,
  embedding halfvec(%d) STORAGE PLAIN)`
	createIndexes = `CREATE INDEX ON listings (seller);
CREATE INDEX ON listings (category, price);
CREATE INDEX ON listings (price);
CREATE INDEX ON listings USING hnsw (embedding halfvec_ip_ops) WITH (m = 16, ef_construction = 100);
ANALYZE listings`
	// maxPostgresEf is the limit of hnsw.ef_search.
	maxPostgresEf = 1000
)

// postgresSystem has one table with 16-bit vectors. The embeddings have unit length, so it ranks by inner product.
type postgresSystem struct {
	pool         *pgxpool.Pool
	generator    *workload.Generator
	indexCreator sync.Once
}

func connectPostgres(ctx context.Context, address string, generator *workload.Generator) (system, error) {
	pool, err := pgxpool.New(ctx, "postgres://postgres@"+address+"/postgres?sslmode=disable&pool_max_conns=64")
	if err != nil {
		return nil, err
	}
	_, err = pool.Exec(ctx, fmt.Sprintf(createTable, generator.GetDimensions()))
	return &postgresSystem{pool: pool, generator: generator}, err
}

// writeBatch sends one transaction.
func (p *postgresSystem) writeBatch(ctx context.Context, changes []model.Change) error {
	var batch pgx.Batch
	for _, change := range changes {
		id, fields := change.Listing.FormatID(), p.generator.ComputeFields(change.Listing)
		switch change.Kind {
		case workload.Delete:
			batch.Queue("DELETE FROM listings WHERE id = $1", id)
		case workload.PriceEdit:
			batch.Queue("UPDATE listings SET price = $2 WHERE id = $1", id, fields.Price)
		case workload.Create:
			batch.Queue("INSERT INTO listings VALUES ($1, $2, $3, $4, $5, $6::real[])",
				id, fields.Seller, fields.Category, fields.Price, fields.ExpiresAt,
				p.generator.ComputeEmbedding(change.Listing))
		default:
			batch.Queue("UPDATE listings SET embedding = $2::real[] WHERE id = $1",
				id, p.generator.ComputeEmbedding(change.Listing))
		}
	}
	return p.pool.SendBatch(ctx, &batch).Close()
}

func (p *postgresSystem) purgeExpired(ctx context.Context, cutoff int64, _ []string) error {
	_, err := p.pool.Exec(ctx, "DELETE FROM listings WHERE expires_at < $1", cutoff)
	return err
}

// waitUntilSearchable builds the indexes after the load, which is several times faster than maintaining them.
func (p *postgresSystem) waitUntilSearchable(ctx context.Context) (err error) {
	p.indexCreator.Do(func() { _, err = p.pool.Exec(ctx, createIndexes) })
	return err
}

// waitUntilSettled omits VACUUM, whose repair of the graph takes hours. The costs of writes are therefore too low.
func (p *postgresSystem) waitUntilSettled(ctx context.Context) error {
	_, err := p.pool.Exec(ctx, "CHECKPOINT")
	return err
}

func (p *postgresSystem) countRecords(ctx context.Context) (count int64, err error) {
	return count, p.pool.QueryRow(ctx, "SELECT count(*) FROM listings").Scan(&count)
}

// listMethods has "wide", which sorts four times as many results of the iterative scan, whose order is approximate.
func (*postgresSystem) listMethods() [][]setting {
	return [][]setting{
		{{method: "exact"}},
		listSettings("ef", resultCount, maxPostgresEf), listSettings("wide", 4*resultCount, maxPostgresEf),
	}
}

// formatPostgresFilter appends the values of its parameters to arguments.
func formatPostgresFilter(filter workload.Filter, arguments []any) (condition string, _ []any) {
	condition = "true"
	addClause := func(format string, value any) {
		arguments = append(arguments, value)
		condition += " AND " + fmt.Sprintf(format, len(arguments))
	}
	if filter.Seller != "" {
		addClause("seller = $%d", filter.Seller)
	}
	if len(filter.Categories) > 0 {
		addClause("category = ANY($%d)", filter.Categories)
	}
	if filter.Price != (workload.Range{}) {
		addClause("price >= $%d", filter.Price.Min)
		addClause("price < $%d", filter.Price.End)
	}
	return condition, arguments
}

// searchNearest forces the plan of s. Adding 0 to a distance keeps the planner from using the graph's order.
func (p *postgresSystem) searchNearest(ctx context.Context, search workload.Search, s setting) (ids []string, _ error) {
	condition, arguments := formatPostgresFilter(search.Filter, []any{search.Embedding})
	query := "SELECT id, embedding <#> (SELECT $1::real[]::halfvec) AS distance FROM listings WHERE " + condition
	var batch pgx.Batch
	if s.method != "exact" {
		candidateCount := resultCount
		if s.method == "wide" {
			candidateCount *= 4
		}
		query += fmt.Sprintf(" ORDER BY distance LIMIT %d", candidateCount)
		batch.Queue("SELECT set_config('hnsw.ef_search', $1, true), set_config('enable_sort', 'off', true)",
			strconv.Itoa(s.effort))
	}
	query = fmt.Sprintf("SELECT id FROM (%s) AS candidates ORDER BY distance + 0 LIMIT %d", query, resultCount)
	batch.Queue(query, arguments...).Query(func(rows pgx.Rows) (err error) {
		ids, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	})
	err := p.pool.SendBatch(ctx, &batch).Close()
	return ids, err
}
