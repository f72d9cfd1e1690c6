package receipt

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// testCluster serves the directory and one data shard from real state machines, without replication.
type testCluster struct {
	Catalog
	serveData       ServeFunc
	t               testing.TB
	mutex           sync.Mutex
	directory, data *shard.Machine
	now             hlc.Timestamp
}

func newTestCluster(t *testing.T) *testCluster {
	return openTestCluster(t, lsm.Options{FS: memfs.New(rand.New(rand.NewPCG(1, 1))), Directory: "/data"})
}

func openTestCluster(t testing.TB, options lsm.Options) *testCluster {
	engine, _, err := lsm.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	replicas := []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, 1))}}
	machines, err := shard.Create(engine, 1, []*pb.ShardDescriptor{{Id: 1, Replicas: replicas}, {Id: 2, Replicas: replicas}},
		version.LatestClusterVersion)
	require.NoError(t, err)
	cluster := &testCluster{t: t, directory: machines[0], data: machines[1], now: hlc.MinValidTimestamp}
	cluster.Catalog = Catalog{ServeSystem: cluster.makeServeFunc(cluster.directory)}
	cluster.serveData = cluster.makeServeFunc(cluster.data)
	cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(uncheckedThroughKey)}}})
	return cluster
}

func (cluster *testCluster) applyCommand(machine *shard.Machine, command *shardpb.Command) shard.Result {
	var builder shard.EntryBuilder
	builder.AddCommand(command)
	cluster.now++
	outcome, err := machine.Apply([]raft.Entry{{Index: machine.GetState().AppliedIndex + 1, Data: builder.Finish(cluster.now)}}, true)
	require.NoError(cluster.t, err)
	return outcome.Results[0][0]
}

func (cluster *testCluster) makeServeFunc(machine *shard.Machine) ServeFunc {
	return func(_ context.Context, request *pb.Request) (response *pb.Response, err error) {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		if failure := request.Validate(); failure != nil {
			return nil, failure
		}
		switch write, highest := request.Write, machine.GetState().HighestTimestamp; {
		case request.Get != nil:
			response, err = machine.Get(request.Get.Key, highest)
		case request.Scan != nil:
			response, err = machine.Scan(request.Scan, highest)
		case write == nil:
			response = &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: uint64(cluster.now)}}
		default:
			if write.Id == nil {
				write = shardpb.CopyWrite(write, &pb.RequestId{ClientId: 1, Sequence: uint64(cluster.now), Timestamp: uint64(cluster.now)}, uint64(cluster.now), write.Cutoff)
			}
			result := cluster.applyCommand(machine, &shardpb.Command{Kind: &shardpb.Command_Write{Write: write}})
			response = &pb.Response{Write: result.Write, Error: result.Error}
		}
		if response.GetError() != nil {
			return nil, response.Error
		}
		return response, err
	}
}

func (cluster *testCluster) requireWrite(serve ServeFunc, write *pb.WriteRequest) *pb.WriteResponse {
	response, err := serve(cluster.t.Context(), &pb.Request{Write: write})
	require.NoError(cluster.t, err)
	return response.Write
}

func (cluster *testCluster) publishReceipts() {
	for _, receipt := range cluster.data.GetState().Receipts {
		for rows := range slices.Chunk(makeReceiptRows(receipt), 16) {
			cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: rows})
		}
	}
	release := &shardpb.ReleaseReceipts{ThroughCommitTimestamp: uint64(cluster.now)}
	cluster.applyCommand(cluster.data, &shardpb.Command{Kind: &shardpb.Command_ReleaseReceipts{ReleaseReceipts: release}})
}

func (cluster *testCluster) listAll(request *pb.ListPurgesRequest) (purges []*pb.Purge) {
	for {
		page, err := cluster.List(cluster.t.Context(), request)
		require.NoError(cluster.t, err)
		require.LessOrEqual(cluster.t, len(page.Purges), int(request.Limit))
		if purges, request.PageToken = append(purges, page.Purges...), page.NextPageToken; request.PageToken == "" {
			return purges
		}
	}
}

func drawSpan(random *rand.Rand) keyspan.Span {
	drawKey := func() []byte {
		key := []byte([]string{"", "tenant/", "tenant/with-a-prefix-above-the-indexed-length/"}[random.IntN(3)])
		for range random.IntN(4) {
			key = append(key, []byte{0, '/', 'a', 0xff}[random.IntN(4)])
		}
		return key
	}
	if span := (keyspan.Span{Start: drawKey(), End: drawKey()}); random.IntN(3) == 0 && !span.IsEmpty() {
		return span
	}
	return keyspan.FromPrefix(drawKey())
}

func TestListMatchesALinearSearch(t *testing.T) {
	cluster, random := newTestCluster(t), rand.New(rand.NewPCG(1, 2))
	var receipts []*shardpb.Receipt
	for range 300 {
		write := &pb.WriteRequest{Cutoff: uint64(cluster.now)}
		for range 1 + random.IntN(2) {
			write.RangeDeletes = append(write.RangeDeletes, pb.NewSpan(drawSpan(random)))
		}
		cluster.requireWrite(cluster.serveData, write)
		receipts = append(receipts, cluster.data.GetState().Receipts...)
		if cluster.publishReceipts(); random.IntN(60) == 0 {
			require.NoError(t, cluster.directory.BeginCheckpoint().Publish())
		}
	}
	for range 100 {
		span, after := drawSpan(random), receipts[random.IntN(len(receipts))].CommitTimestamp*random.Uint64N(2)
		var expected, actual []string
		for _, receipt := range slices.Backward(receipts) {
			if receipt.CommitTimestamp > after && shardpb.ClipWrite(&pb.WriteRequest{RangeDeletes: receipt.Spans}, span) != nil {
				expected = append(expected, receipt.GetPurgeID())
			}
		}
		for _, purge := range cluster.listAll(&pb.ListPurgesRequest{Span: pb.NewSpan(span), CommittedAfter: after, Limit: 3 + random.Uint32N(40)}) {
			actual = append(actual, purge.Id)
		}
		require.Equal(t, expected, actual, "purges that overlap %s after %d", span, after)
	}
}

func TestReceiptAboveTheValueLimitIsStoredInParts(t *testing.T) {
	cluster := newTestCluster(t)
	write := &pb.WriteRequest{Cutoff: uint64(cluster.now)}
	for index := range 5000 {
		write.RangeDeletes = append(write.RangeDeletes, pb.NewSpan(keyspan.FromKey(fmt.Appendf(nil, "%05d%0500d", index, 0))))
	}
	purgeID := cluster.requireWrite(cluster.serveData, write).PurgeId
	rows := makeReceiptRows(cluster.data.GetState().Receipts[0])
	cluster.requireWrite(cluster.ServeSystem, &pb.WriteRequest{Mutations: rows[:4]})
	require.Empty(t, cluster.listAll(&pb.ListPurgesRequest{Limit: 10}), "an incomplete receipt is not listed")

	cluster.publishReceipts()
	purge, err := cluster.FindByID(t.Context(), purgeID)
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(write.RangeDeletes, purge.Spans, func(left, right *pb.Span) bool { return left.GetKeySpan().Equal(right.GetKeySpan()) }))
	require.Len(t, cluster.listAll(&pb.ListPurgesRequest{Span: pb.NewSpan(makePrefixSpan("04321")), Limit: 10}), 1)
	require.Empty(t, cluster.listAll(&pb.ListPurgesRequest{Span: pb.NewSpan(makePrefixSpan("043211")), Limit: 10}))
}

func TestExpirationRemovesOnlyOlderRowsAndNeverMovesBack(t *testing.T) {
	cluster := newTestCluster(t)
	runNamed := func(name string) *pb.WriteResponse {
		return cluster.requireWrite(cluster.serveData, &pb.WriteRequest{
			RangeDeletes: []*pb.Span{pb.NewSpan(makePrefixSpan(name))}, Cutoff: uint64(cluster.now), Purge: &pb.PurgeOptions{Name: name},
		})
	}
	runNamed("old")
	cluster.publishReceipts()
	watermark := cluster.now
	expected := runNamed("new")
	cluster.publishReceipts()
	cluster.requireWrite(cluster.ServeSystem, makeExpiration(watermark, watermark, nil))
	_, err := cluster.ServeSystem(t.Context(), &pb.Request{Write: makeExpiration(watermark-1, watermark-1, nil)})
	require.ErrorContains(t, err, "precondition failed")

	page, err := cluster.List(t.Context(), &pb.ListPurgesRequest{})
	require.NoError(t, err)
	require.Len(t, page.Purges, 1)
	require.Equal(t, expected.PurgeId, page.Purges[0].Id)
	require.EqualValues(t, watermark, page.ExpiredThrough)
	expired, err := cluster.FindByName(t.Context(), "old")
	require.NoError(t, err)
	require.Nil(t, expired, "an expired name is free")
}
