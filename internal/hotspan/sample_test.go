package hotspan

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/tuple"
)

func TestSampleEstimatesTheRatesOfTenantsAndChannels(t *testing.T) {
	collected := &sample{random: rand.New(rand.NewPCG(1, 2))}
	for index := range 100_000 {
		collected.addRequest(tuple.MustPack(12, "general", index), &pb.Request{Write: &pb.WriteRequest{}})
		collected.addRequest(tuple.MustPack(12, index), &pb.Request{})
		collected.addRequest(fmt.Append(nil, "tenant-", index, "/a"), &pb.Request{})
		if index%2 == 0 {
			collected.addRequest(fmt.Append(nil, "0acme/random/message-", index), &pb.Request{})
		}
	}
	response := collected.groupRequests(10, 2, '/').makeResponse(2)
	require.InEpsilon(t, 35_000, response.Total.ReadRate+response.Total.WriteRate, 1e-6)
	require.Len(t, response.Prefixes, 4)
	for index, expected := range []*pb.PrefixLoad{
		{Prefix: tuple.MustPack(12), ReadRate: 10_000, WriteRate: 10_000}, {Prefix: []byte("0acme/"), ReadRate: 5000},
		{Prefix: tuple.MustPack(12, "general"), WriteRate: 10_000}, {Prefix: []byte("0acme/random/"), ReadRate: 5000},
	} {
		require.Equal(t, expected.Prefix, response.Prefixes[index].Prefix)
		require.InDelta(t, expected.ReadRate, response.Prefixes[index].ReadRate, 500)
		require.InDelta(t, expected.WriteRate, response.Prefixes[index].WriteRate, 500)
	}
}
