package server_test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestSlowLogHasTheStagesAndNoKeys(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("t")},
		Settings: []string{"--slow-request-threshold=1ns"}})
	ctx, node, secret := t.Context(), cluster.Nodes[0], []byte("secret")
	caller, err := client.Dial(ctx, client.Options{Endpoints: cluster.GetEndpoints()})
	require.NoError(t, err)
	defer caller.Close()
	unaryCaller := pb.NewKeyValueClient(dialNode(t, node))
	// repeatUntilLogged outlasts the log's rate limit. In pattern, "=D" matches a duration.
	repeatUntilLogged := func(pattern string, sendRequest func()) {
		expected := regexp.MustCompile(regexp.MustCompile("=D").ReplaceAllString(pattern, `=\S+s`))
		require.Eventually(t, func() bool {
			sendRequest()
			log, _ := os.ReadFile(node.LogPath)
			return expected.Match(log)
		}, time.Minute, 100*time.Millisecond, pattern)
	}
	const writeStages = "operation=write duration=D queue=D coordinate=D write_batch=D write_commit=D write_apply=D "
	const readStages = "coordinate=D read_confirm=D read_wait=D read_queue=D read_execute=D shard_id="
	repeatUntilLogged("operation=forwarded_read duration=D "+readStages, func() { _, _ = unaryCaller.Get(ctx, &pb.GetRequest{Key: secret}) })
	repeatUntilLogged("operation=get_timestamp duration=D queue=D coordinate=D\n", func() {
		_, _ = unaryCaller.GetTimestamp(ctx, &pb.GetTimestampRequest{Spans: []*pb.Span{{Start: secret, End: []byte("t")}}})
	})
	repeatUntilLogged(writeStages+"shard_id=", func() { _, _ = caller.Put(ctx, secret, secret) })
	repeatUntilLogged("operation=get duration=D queue=D "+readStages, func() { _, _ = caller.Get(ctx, secret, client.ReadOptions{}) })
	var batch client.Batch
	batch.Put(secret, secret)
	batch.Put([]byte("top secret"), secret)
	repeatUntilLogged(writeStages+"write_cross_shard=D", func() { _, _ = caller.Write(ctx, &batch) })
	batch.RequireAbsent(secret)
	repeatUntilLogged(writeStages+".*code=ERROR_CODE_PRECONDITION", func() { _, _ = caller.Write(ctx, &batch) })

	log, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "secret")
}
