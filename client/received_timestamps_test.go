package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestWriteCarriesAReceivedTimestampThatIsAheadOfTheClocks(t *testing.T) {
	for _, offset := range []time.Duration{15 * time.Minute, 24 * time.Hour} {
		ahead := uint64(NewTimestamp(time.Now().Add(offset)))
		cluster := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
			return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: ahead}}
		})
		client := cluster.dial(t, Options{})
		for _, key := range []string{"first", "second"} {
			_, err := client.Put(t.Context(), []byte(key), nil)
			require.NoError(t, err)
		}
		writes := cluster.waitForWrites(t, 2)
		require.Equal(t, ahead, writes[len(writes)-1].AfterTimestamp, offset)
	}
}
