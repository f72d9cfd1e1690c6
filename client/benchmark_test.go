package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// BenchmarkWriteAsync issues two-row writes from one goroutine. The scripted node runs in the same
// process, so its allocations are included.
func BenchmarkWriteAsync(b *testing.B) {
	var cluster *scriptedCluster
	cluster = startScriptedCluster(b, func(node uint32, request *pb.Request) *pb.Response {
		cluster.writes = cluster.writes[:0]
		return acknowledgeWrite(node, request)
	})
	client := cluster.dial(b, Options{})
	var batch Batch
	batch.Put([]byte("tenant/channel/message/sequence"), make([]byte, 200))
	batch.Put([]byte("tenant/channel/index/position"), make([]byte, 24))
	var pending sync.WaitGroup
	slots := make(chan struct{}, 4096)
	done := func(_ WriteResult, err error) {
		if err != nil {
			b.Error(err)
		}
		<-slots
		pending.Done()
	}
	b.ReportAllocs()
	for b.Loop() {
		slots <- struct{}{}
		pending.Add(1)
		client.WriteAsync(b.Context(), &batch, done)
	}
	pending.Wait()
	require.Zero(b, client.pendingCalls.Load())
}
