package data

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// The test server draws the threading for each round. Half of the connections close while tasks may be reading them.
func TestRequestsOfAConnectionStartOnceAndInOrderOnAnyThread(t *testing.T) {
	const connectionCount, batchCount, tagsPerConnection = 24, 40, 1 << 20
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", usesTLS), func(t *testing.T) {
			var startedCounts [connectionCount]uint64
			server, connect := startFramedServer(t, 1<<30, usesTLS, func(request *pb.Request, respond func(*pb.Response)) {
				startedCount := &startedCounts[request.Tag/tagsPerConnection]
				assert.Equal(t, *startedCount, request.Tag%tagsPerConnection)
				*startedCount++
				respond(&pb.Response{})
			})
			var senders sync.WaitGroup
			for index := range uint64(connectionCount) {
				connection, random := connect(), rand.New(rand.NewPCG(index, 1))
				senders.Go(func() {
					defer connection.Close()
					sentCount := uint64(0)
					for range batchCount {
						batch := newGetBatch(1 + random.IntN(1<<random.IntN(10)))
						for _, request := range batch.Requests {
							request.Tag, sentCount = index*tagsPerConnection+sentCount, sentCount+1
						}
						assert.NoError(t, sendBatch(connection, batch))
					}
					if index%2 == 0 {
						assert.Len(t, receiveResponses(t, connection, int(sentCount)), int(sentCount))
					}
				})
			}
			senders.Wait()
			requireEmptyBudgets(t, server)
		})
	}
}

func TestBacklogOfOneConnectionDelaysAnotherByOneTurn(t *testing.T) {
	const windowCount, backlogCount, otherTag = 1024, 3072, 1 << 20
	tags := make(chan uint64, backlogCount+1)
	server, _ := startStreamServer(t, 1<<30, func(request *pb.Request, _ func(*pb.Response)) { tags <- request.Tag })
	admitCalls := func(requests ...*pb.Request) (calls []*streamCall) {
		stream := &grpcStream{}
		stream.initialize(server, guard.Caller{}, stream)
		for _, request := range requests {
			encoded, _ := request.MarshalVT()
			call, err := stream.admitMessage(encoded, 0, 0)
			require.NoError(t, err)
			calls = append(calls, call)
		}
		return calls
	}
	calls := slices.Concat(admitCalls(newGetBatch(backlogCount).Requests...), admitCalls(&pb.Request{Tag: otherTag, Get: &pb.GetRequest{Key: []byte("key")}}))
	require.NoError(t, server.Loop.Call(func() {
		server.startCalls(calls, 0)
		assert.Positive(t, server.admission.GetStats().Small.WaitingCount)
	}))
	var started []uint64
	for range calls {
		started = append(started, <-tags)
	}
	require.LessOrEqual(t, slices.Index(started, otherTag), windowCount+16)
	require.True(t, slices.IsSorted(slices.DeleteFunc(started, func(tag uint64) bool { return tag == otherTag })))
}
