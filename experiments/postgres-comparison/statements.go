package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/wilvane/tidemark/client"
)

const createTableStatement = "CREATE TABLE messages (written_at bigint NOT NULL, key bytea PRIMARY KEY, value bytea NOT NULL)"

// executor runs calls of one type as one prepared statement, which is its own transaction. A single read or
// delete uses a statement without arrays, which costs the server less.
type executor func(ctx context.Context, pool *pgxpool.Pool, batch []*call) error

func getColumn[Item, Value any](items []Item, getValue func(Item) Value) []Value {
	values := make([]Value, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	return values
}

func getStart(queued *call) []byte { return queued.span.Start }
func getEnd(queued *call) []byte   { return queued.span.End }
func getLimit(queued *call) int64  { return int64(queued.limit) }
func getCutoff(queued *call) int64 { return int64(queued.cutoff) }

func executeWrite(ctx context.Context, pool *pgxpool.Pool, statement string, arguments ...any) error {
	_, err := pool.Exec(ctx, statement, arguments...)
	return err
}

// putRows locks in key order, which prevents deadlocks, and keeps each key's last put, because a statement cannot update a row twice.
func putRows(ctx context.Context, pool *pgxpool.Pool, batch []*call) error {
	rows := slices.Concat(getColumn(batch, func(queued *call) []client.Row { return queued.rows })...)
	slices.SortFunc(rows, func(left, right client.Row) int {
		return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(right.Timestamp, left.Timestamp))
	})
	rows = slices.CompactFunc(rows, func(left, right client.Row) bool { return bytes.Equal(left.Key, right.Key) })
	return executeWrite(ctx, pool, `INSERT INTO messages SELECT unnest($1::bigint[]), unnest($2::bytea[]), unnest($3::bytea[])
		ON CONFLICT (key) DO UPDATE SET written_at = excluded.written_at, value = excluded.value`,
		getColumn(rows, func(row client.Row) int64 { return int64(row.Timestamp) }),
		getColumn(rows, func(row client.Row) []byte { return row.Key }),
		getColumn(rows, func(row client.Row) []byte { return row.Value }))
}

func deleteRows(ctx context.Context, pool *pgxpool.Pool, batch []*call) error {
	if len(batch) == 1 {
		return executeWrite(ctx, pool, "DELETE FROM messages WHERE key = $1", getStart(batch[0]))
	}
	return executeWrite(ctx, pool, "DELETE FROM messages WHERE key = ANY ($1)", getColumn(batch, getStart))
}

func deleteRanges(ctx context.Context, pool *pgxpool.Pool, batch []*call) error {
	if only := batch[0]; len(batch) == 1 {
		return executeWrite(ctx, pool, "DELETE FROM messages WHERE key >= $1 AND key < $2 AND written_at <= $3",
			getStart(only), getEnd(only), getCutoff(only))
	}
	slices.SortFunc(batch, func(left, right *call) int { return bytes.Compare(left.span.Start, right.span.Start) })
	return executeWrite(ctx, pool, `DELETE FROM messages USING unnest($1::bytea[], $2::bytea[], $3::bigint[]) AS calls (low, high, cutoff)
		WHERE key >= low AND key < high AND written_at <= cutoff`,
		getColumn(batch, getStart), getColumn(batch, getEnd), getColumn(batch, getCutoff))
}

func getRows(ctx context.Context, pool *pgxpool.Pool, batch []*call) error {
	if len(batch) == 1 {
		return readRows(ctx, pool, batch, "SELECT * FROM messages WHERE key = $1", getStart(batch[0]))
	}
	return readRows(ctx, pool, batch,
		"SELECT messages.*, number FROM unnest($1::bytea[]) WITH ORDINALITY AS calls (target, number) JOIN messages ON key = target",
		getColumn(batch, getStart))
}

func newScanExecutor(direction string) executor {
	singleQuery := "SELECT * FROM messages WHERE key >= $1 AND key < $2 ORDER BY key " + direction + " LIMIT $3"
	batchQuery := `SELECT page.*, number FROM unnest($1::bytea[], $2::bytea[], $3::bigint[])
		WITH ORDINALITY AS calls (low, high, row_limit, number),
		LATERAL (SELECT * FROM messages WHERE key >= low AND key < high ORDER BY key ` + direction + " LIMIT row_limit) AS page"
	return func(ctx context.Context, pool *pgxpool.Pool, batch []*call) error {
		if only := batch[0]; len(batch) == 1 {
			return readRows(ctx, pool, batch, singleQuery, getStart(only), getEnd(only), getLimit(only))
		}
		return readRows(ctx, pool, batch, batchQuery, getColumn(batch, getStart), getColumn(batch, getEnd), getColumn(batch, getLimit))
	}
}

// readRows appends each row of query to its call. The columns are the table's, in binary format. If batch has
// several calls, a fourth column numbers them from 1.
func readRows(ctx context.Context, pool *pgxpool.Pool, batch []*call, query string, arguments ...any) error {
	rows, err := pool.Query(ctx, query, arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		columns, owner := rows.RawValues(), batch[0]
		if len(batch) > 1 {
			owner = batch[binary.BigEndian.Uint64(columns[3])-1]
		}
		content, keyBytes := slices.Concat(columns[1], columns[2]), len(columns[1])
		owner.rows = append(owner.rows, client.Row{
			Timestamp: client.Timestamp(binary.BigEndian.Uint64(columns[0])), Key: content[:keyBytes:keyBytes], Value: content[keyBytes:],
		})
	}
	return rows.Err()
}
