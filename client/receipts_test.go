package client_test

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
)

func TestPurgesAreCheckedFoundAndListed(t *testing.T) {
	ctx, name := t.Context(), rand.Text()
	db, err := client.Dial(ctx, client.Options{Endpoints: strings.Split(os.Getenv("TIDEMARK_ENDPOINTS"), ","), CutoffTimeout: time.Minute})
	require.NoError(t, err)
	defer db.Close()
	span := client.NewPrefixSpan([]byte("receipts/" + name + "/"))
	var batch client.Batch
	batch.DeleteRange(span)
	batch.SetPurgeName(name)

	checked, err := db.CheckPurge(ctx, &batch)
	require.NoError(t, err)
	require.Empty(t, checked.EarlierPurgeId)
	receipt, err := db.GetNamedPurge(ctx, name)
	require.NoError(t, err)
	require.Nil(t, receipt)

	named, err := db.Write(ctx, &batch)
	require.NoError(t, err)
	receipt, err = db.GetNamedPurge(ctx, name)
	require.NoError(t, err)
	require.Equal(t, named.PurgeID, receipt.GetId())
	checked, err = db.CheckPurge(ctx, &batch)
	require.NoError(t, err)
	require.Equal(t, named.PurgeID, checked.EarlierPurgeId)
	require.EqualValues(t, named.Cutoff, checked.Cutoff)
	batch.DeleteRange(client.NewPrefixSpan([]byte("receipts/other/")))
	_, err = db.CheckPurge(ctx, &batch)
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	unnamed, err := db.DeleteRange(ctx, span)
	require.NoError(t, err)
	options := client.ListPurgesOptions{Span: &span, Limit: 1, WaitsForReceipts: true}
	for _, expected := range []string{unnamed.PurgeID, named.PurgeID} {
		page, err := db.ListPurges(ctx, options)
		require.NoError(t, err)
		require.Len(t, page.Purges, 1)
		require.Equal(t, expected, page.Purges[0].Id)
		options.PageToken = page.NextPageToken
	}
	require.Empty(t, options.PageToken)

	settings, err := db.GetPurgeSettings(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 64, settings.MaxShardCount)
}
