package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
)

func TestCheckPurgeJudgesTheWholeBatch(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	dialAs := func(user string) *client.Client {
		db, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), TLS: cluster.loadConfig(user), CutoffTimeout: time.Minute})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, db.Close()) })
		return db
	}
	makeBatch := func(name, notice string) *client.Batch {
		var batch client.Batch
		batch.DeleteRange(client.NewPrefixSpan([]byte("chat/a/")))
		if batch.SetPurgeName(name); notice != "" {
			batch.Put([]byte("chat/notice/"+name), []byte(notice))
			batch.RequireAbsent([]byte("chat/notice/" + name))
		}
		return &batch
	}
	admin := dialAs("admin")
	written, err := admin.Write(t.Context(), makeBatch("with-put", "purged"))
	require.NoError(t, err)
	checked, err := admin.CheckPurge(t.Context(), makeBatch("with-put", "purged"))
	require.NoError(t, err)
	require.Equal(t, written.PurgeID, checked.EarlierPurgeId)

	_, err = admin.Write(t.Context(), makeBatch("without-put", ""))
	require.NoError(t, err)
	for _, batch := range []*client.Batch{makeBatch("with-put", ""), makeBatch("with-put", "other"), makeBatch("without-put", "purged")} {
		_, err = admin.CheckPurge(t.Context(), batch)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}

	// The answer would confirm a guess of the value.
	cluster.requireExit(exitSuccess, "role", "grant", "reader", "read", "--prefix", "chat/a/")
	cluster.requireExit(exitSuccess, "role", "assign", "reader", "app")
	cluster.waitForRoles("assign", 200)
	reader := dialAs("app")
	_, err = reader.CheckPurge(t.Context(), makeBatch("without-put", ""))
	require.NoError(t, err)
	_, err = reader.CheckPurge(t.Context(), makeBatch("with-put", "purged"))
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}
