package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/session"
)

func getMinTimestamp(t *testing.T, current *client.Session, key []byte) client.Timestamp {
	token, err := session.DecodeToken(current.GetToken())
	require.NoError(t, err)
	return client.Timestamp(token.GetMinTimestamp(keyspan.FromKey(key)))
}

func TestEachResultRaisesItsSession(t *testing.T) {
	db, key := dialWithLongTimeout(t), []byte("session/raised/1")
	defer db.Close()
	span := client.NewPrefixSpan([]byte("session/raised/"))
	put, err := db.Put(t.Context(), key, nil)
	require.NoError(t, err)
	purge, err := db.DeleteRange(t.Context(), span)
	require.NoError(t, err)
	for name, receive := range map[string]func(context.Context) error{
		"put":     func(ctx context.Context) error { _, err := db.Put(ctx, key, nil); return err },
		"purge":   func(ctx context.Context) error { _, err := db.DeleteRange(ctx, span); return err },
		"get":     func(ctx context.Context) error { _, err := db.Get(ctx, key, client.ReadOptions{}); return err },
		"scan":    func(ctx context.Context) error { _, err := db.ScanPage(ctx, span, client.ScanOptions{}); return err },
		"count":   func(ctx context.Context) error { _, err := db.CountRows(ctx, span, client.ReadOptions{}); return err },
		"receipt": func(ctx context.Context) error { _, err := db.GetPurge(ctx, purge.PurgeID); return err },
		"multi-get": func(ctx context.Context) error {
			_, err := db.MultiGet(ctx, [][]byte{key}, client.MultiGetOptions{})
			return err
		},
		"multi-scan": func(ctx context.Context) error {
			_, err := db.MultiScan(ctx, []client.Span{span}, client.MultiScanOptions{Limit: 1})
			return err
		},
		"failed precondition": func(ctx context.Context) error {
			var batch client.Batch
			batch.Put(key, nil)
			batch.RequireTimestamp(key, put.CommitTimestamp)
			_, err := db.Write(ctx, &batch)
			assert.ErrorIs(t, err, client.ErrPreconditionFailed)
			return nil
		},
		"feed event": func(ctx context.Context) error {
			for event, err := range db.Watch(ctx, span, client.WatchOptions{From: put.CommitTimestamp}) {
				if err != nil || event.Operation == client.OperationDeleteRange {
					return err
				}
			}
			return nil
		},
	} {
		current := db.NewSession()
		require.NoError(t, receive(current.BindContext(t.Context())), name)
		assert.GreaterOrEqual(t, getMinTimestamp(t, current, key), purge.CommitTimestamp, name)
		assert.Zero(t, getMinTimestamp(t, current, []byte("session/other")), name)
	}
}

func TestSessionContinuesInAnotherClient(t *testing.T) {
	writer, reader := dialWithLongTimeout(t), dialWithLongTimeout(t)
	defer writer.Close()
	defer reader.Close()
	written, span := writer.NewSession(), client.NewSpan([]byte("m/0/session"), []byte("m/9/session"))
	for round := range 20 {
		var batch client.Batch // It crosses shards.
		keys, expected := [][]byte{[]byte("m/1/session"), []byte("m/8/session")}, fmt.Append(nil, round)
		batch.Put(keys[0], expected)
		batch.Put(keys[1], expected)
		commit, err := writer.Write(written.BindContext(t.Context()), &batch)
		require.NoError(t, err)
		resumed := reader.NewSession()
		require.NoError(t, resumed.MergeToken(written.GetToken()))
		ctx := resumed.BindContext(t.Context())
		result, err := reader.Get(ctx, keys[round%2], client.ReadOptions{UsesSession: true})
		require.NoError(t, err)
		require.Equal(t, expected, result.Row.Value)
		count, err := reader.CountRows(ctx, span, client.ReadOptions{UsesSession: true})
		require.NoError(t, err)
		require.GreaterOrEqual(t, count.ReadTimestamp, commit.CommitTimestamp)
		var rowCount uint64
		for _, err := range reader.Scan(ctx, span, client.ScanOptions{UsesSession: true}).All() {
			require.NoError(t, err)
			rowCount++
		}
		require.Equal(t, count.RowCount, rowCount)
	}
	_, err := writer.DeleteRange(t.Context(), span)
	require.NoError(t, err)
}

func TestSessionRefusesInvalidUse(t *testing.T) {
	db, key := dialWithLongTimeout(t), []byte("session/invalid")
	defer db.Close()
	_, err := db.Get(t.Context(), key, client.ReadOptions{UsesSession: true})
	assert.ErrorContains(t, err, "the context has no session")
	current := db.NewSession()
	ctx := current.BindContext(t.Context())
	_, err = db.Get(ctx, key, client.ReadOptions{UsesSession: true, ReplicaNodeID: 1})
	assert.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = db.ScanPage(ctx, client.NewSpan(key, []byte("a")), client.ScanOptions{UsesSession: true})
	assert.ErrorIs(t, err, client.ErrInvalidArgument)
	assert.ErrorIs(t, current.MergeToken("%"), client.ErrInvalidArgument)
	assert.ErrorIs(t, current.MergeToken(session.NewToken(db.GetClusterID()^2, 1).Encode()), client.ErrPreconditionFailed)
	future := session.NewToken(db.GetClusterID(), 1)
	future.RaiseSpan(keyspan.Span{}, 1<<62)
	require.NoError(t, current.MergeToken(future.Encode()))
	_, err = db.Get(ctx, key, client.ReadOptions{UsesSession: true})
	assert.ErrorContains(t, err, "session.min_timestamp 4611686018427387904 is in the future")
}
