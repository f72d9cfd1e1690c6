package backup

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
)

// Each run of 100 adjacent shards has the same five nodes, as after a pre-split.
func TestDispatcherOfALargeClusterVisitsEachRequestFewTimes(t *testing.T) {
	const nodeCount, shardsPerNode = 200, 100
	world, service := simenv.NewWorld(1), &Service{}
	var nodes []identity.NodeID
	for node := identity.NodeID(1); node <= nodeCount; node++ {
		process := world.StartProcess()
		endpoint := rpc.NewEndpoint(rpc.Options{NodeID: node, Loop: process, Transport: process.NewTransport(node, "", hlc.NewClock(process, time.Second))})
		workMethod.Handle(endpoint, func(_ identity.NodeID, _ *backuppb.WorkRequest, respond func(*backuppb.WorkResponse)) {
			process.Schedule(time.Duration(world.GetRandom().Int64N(int64(50*time.Millisecond))), func() { respond(&backuppb.WorkResponse{}) })
		})
		nodes, service.Loop, service.Endpoint, service.Tuning.WorkTimeout = append(nodes, node), process, endpoint, time.Minute
	}
	work, visitCount := service.newDispatcher(), 0
	work.listNodes = func() []identity.NodeID { return nodes }
	work.findShardStart = func(request *backuppb.WorkRequest) []byte {
		visitCount++
		return request.WriteBase.Span.Start
	}
	work.listCandidates = func(request *backuppb.WorkRequest) []identity.NodeID {
		return nodes[binary.BigEndian.Uint32(request.WriteBase.Span.Start)/shardsPerNode*5%nodeCount:][:5]
	}
	var items []*workItem
	for index := range uint32(nodeCount * shardsPerNode) {
		items = append(items, &workItem{request: &backuppb.WorkRequest{WriteBase: &backuppb.Run{Span: &pb.Span{Start: binary.BigEndian.AppendUint32(nil, index)}}}})
	}
	service.Loop.Post(func() { work.replaceQueue(items) })
	world.RunFor(5 * time.Second)
	require.True(t, work.isFinished())
	require.Less(t, visitCount, 20*len(items))
}
