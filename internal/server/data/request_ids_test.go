package data

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func TestEachUserHasItsOwnRequestIDs(t *testing.T) {
	getClientID := func(user string) uint64 {
		write := &pb.WriteRequest{
			Id:        &pb.RequestId{ClientId: 7, UnboundClientId: 8, Sequence: 1, Timestamp: uint64(hlc.MinValidTimestamp)},
			Mutations: []*pb.Mutation{{Key: []byte("a")}},
		}
		_, failure := new(Server).admitRequest(guard.Caller{Name: user}, &pb.Request{Write: write}, 1)
		require.Nil(t, failure)
		require.Equal(t, map[bool]uint64{true: 7}[user != ""], write.Id.UnboundClientId)
		return write.Id.ClientId
	}
	expected := getClientID("first")
	require.Equal(t, expected, getClientID("first"))
	require.NotContains(t, []uint64{7, getClientID("second")}, expected)
	require.EqualValues(t, 7, getClientID(""))
}
