package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestLogDumpOmitsTheValuesOfALoad(t *testing.T) {
	load := &shardpb.Load{FilterTimestamp: 9, Rows: []*pb.Row{{Key: []byte("a"), Value: []byte("secret"), Timestamp: 5}}}
	actual := new(app).describeCommand(&shardpb.Command{Kind: &shardpb.Command_Load{Load: load}})
	require.Equal(t, "load filtered at 9: a (6 B) origin 5", actual)
}
