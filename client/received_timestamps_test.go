package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// findAfterTimestamp returns the after_timestamp of a write that follows two others. The first commits at a
// timestamp that is offset ahead of the clock, and the second at testTimestamp.
func findAfterTimestamp(t *testing.T, offset time.Duration) uint64 {
	cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
		if string(request.Write.GetHomeKey()) == "ahead" {
			return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: uint64(NewTimestamp(time.Now().Add(offset)))}}
		}
		return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: testTimestamp}}
	})
	client := cluster.dial(t, Options{})
	for _, key := range []string{"ahead", "first", "second"} {
		_, err := client.Put(t.Context(), []byte(key), nil)
		require.NoError(t, err)
	}
	writes := cluster.waitForWrites(t, 3)
	return writes[len(writes)-1].AfterTimestamp
}

func TestTimestampAheadOfTheClocksDoesNotHideLowerOnes(t *testing.T) {
	require.Equal(t, testTimestamp, findAfterTimestamp(t, 24*time.Hour))
	assert.Equal(knownbug.ExpectFailure(t, "timestamp-ahead-hides-others"), testTimestamp, findAfterTimestamp(t, 15*time.Minute))
}
