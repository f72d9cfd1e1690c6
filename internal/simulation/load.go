package simulation

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	clientCount = 4
	// maxActiveCount bounds the calls that accumulate during an outage.
	maxActiveCount = 10
)

func (cluster *cluster) startLoad() {
	for index := range clientCount {
		cluster.clients = append(cluster.clients, cluster.newClient(index%2 == 0, drawDuration(cluster.random, 100*time.Millisecond, 2*time.Second)))
		cluster.clients[index].startSession()
		if cluster.requestLifetime != 0 {
			cluster.clients[index].clockOffset = cluster.requestLifetime - shard.RequestLifetime
		}
	}
	cluster.scheduleCalls()
	if cluster.shardLead > 0 {
		cluster.advanceShard(cluster.drawKey(), hlc.FromTime(cluster.world.GetWallTime().Add(cluster.shardLead)))
	}
}

// advanceShard raises the timestamp of key's shard, as a majority of wrong clocks would. Beyond the
// maximum clock offset, the clocks that peers exchange no longer hide a missing rule between shards.
// It uses a read, because a command would depend on the rules under test.
func (cluster *cluster) advanceShard(key []byte, timestamp hlc.Timestamp) {
	for _, machine := range cluster.listRunning() {
		store := machine.node.Store
		machine.process.Post(func() {
			if id, _ := store.FindShard(key); id != 0 {
				store.Timestamps.ObserveIssuedTimestamp(timestamp)
				store.Serve(&pb.Request{Direct: true, Get: &pb.GetRequest{Key: key, ReadTimestamp: uint64(timestamp)}}, func(*pb.Response) {})
			}
		})
	}
	// The shard may have no leader yet.
	if cluster.isFaultPhase() && hlc.Timestamp(cluster.history.highestTimestamp) < timestamp {
		cluster.world.Schedule(100*time.Millisecond, func() { cluster.advanceShard(key, timestamp) })
	}
}

// scheduleCalls issues calls in bursts, so that they race with each other.
func (cluster *cluster) scheduleCalls() {
	burstSize := drawElement(cluster.random, 1, 1, 2, 6)
	cluster.world.Schedule(drawInterval(cluster.random, cluster.callInterval*time.Duration(burstSize)), func() {
		if cluster.isFaultPhase() {
			for range burstSize {
				cluster.world.Schedule(drawDuration(cluster.random, time.Microsecond, 5*time.Millisecond), cluster.startRandomCall)
			}
			cluster.scheduleCalls()
		}
	})
}

func (cluster *cluster) startRandomCall() {
	if cluster.history.activeCount >= maxActiveCount {
		return
	}
	client := drawElement(cluster.random, cluster.clients...)
	if cluster.random.IntN(10) == 0 {
		client.runMultiRead(cluster.drawMultiGet())
	}
	if draw := cluster.random.IntN(40); draw == 0 {
		client.readReceiptInSession()
	} else if draw < 5 {
		client.runSessionRead(cluster.drawKey())
	}
	if cluster.random.IntN(5) < 2 {
		client.runRead(cluster.drawRead(), func(failure *pb.Error) {
			if failure == nil && cluster.isFaultPhase() {
				cluster.followRead(&cluster.history.reads[len(cluster.history.reads)-1])
			}
		})
		return
	}
	source, write := cutoffFromClient, cluster.drawWrite()
	if cluster.random.IntN(8) == 0 {
		source = cutoffFromPlainCaller
	}
	if cluster.random.IntN(16) == 0 { // More would level the shards' timestamps, which hides a missing rule between shards.
		write.AfterTimestamp = cluster.history.highestTimestamp
	}
	client.runWrite(write, source, func(failure *pb.Error) {
		client.followWriteInSession(write, failure)
		// A call right after an acknowledgement tests the guarantees that follow from it.
		if failure == nil && len(write.Mutations) > 0 && cluster.isFaultPhase() {
			// The checker orders two calls only if one ends strictly before the other starts.
			cluster.world.Schedule(time.Nanosecond, func() { cluster.followWrite(drawElement(cluster.random, write.Mutations...).Key) })
		}
	})
}

// followRead looks for the rest of a write that read has seen before its acknowledgement.
func (cluster *cluster) followRead(read *checker.Read) {
	for _, write := range cluster.history.writes {
		if write.EndTime != 0 || !slices.ContainsFunc(read.Rows, func(row checker.Row) bool {
			return slices.Contains(write.Mutations, checker.Mutation{Key: row.Key, Value: row.Value})
		}) {
			continue
		}
		request := &pb.Request{Get: &pb.GetRequest{Key: []byte(drawElement(cluster.random, write.Mutations...).Key)}}
		cluster.world.Schedule(time.Nanosecond, func() {
			cluster.clients[0].runRead(request, func(*pb.Error) {})
			cluster.followCommit(request.Get.Key)
		})
	}
}

// readFromRivalLeaders sends a latest read of key to each node that believes it leads the key's
// shard, if several do. A deposed leader must not answer it.
func (cluster *cluster) readFromRivalLeaders(key []byte) {
	var routes []*pb.Route
	for _, machine := range cluster.listRunning() {
		id, _ := machine.node.Store.FindShard(key)
		if route := machine.node.Store.GetRoute(id); route.GetLeaderNodeId() == uint32(machine.id) {
			routes = append(routes, route)
		}
	}
	if len(routes) < 2 {
		return
	}
	cluster.counts["reads sent to a deposed leader"]++
	for _, route := range routes {
		client := cluster.newClient(true, time.Second)
		client.routes.Update(route)
		client.runRead(&pb.Request{Get: &pb.GetRequest{Key: key}}, func(*pb.Error) {})
	}
}

func (cluster *cluster) followWrite(key []byte) {
	cluster.readFromRivalLeaders(key)
	cluster.followCommit(key)
	client := drawElement(cluster.random, cluster.clients...)
	switch cluster.random.IntN(8) {
	case 0:
		client.runRead(&pb.Request{Get: &pb.GetRequest{Key: key}}, func(*pb.Error) {})
	case 1:
		client.runWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}}, cutoffFromClient, func(*pb.Error) {})
	}
}

func (cluster *cluster) drawKey() []byte { return makeKey(cluster.random.IntN(cluster.keyCount)) }

func (cluster *cluster) drawSpan() *pb.Span {
	start := cluster.random.IntN(cluster.keyCount)
	end := start + 1 + cluster.random.IntN(drawElement(cluster.random, 2, cluster.keyCount))
	var span keyspan.Span
	if start > 0 {
		span.Start = makeKey(start)
	}
	if end < cluster.keyCount {
		span.End = makeKey(end)
	}
	return pb.NewSpan(span)
}

// drawTimestamp returns a timestamp that a client has seen, a neighbour of one, or one near the present.
func (cluster *cluster) drawTimestamp() uint64 {
	seen := cluster.history.timestamps
	if len(seen) == 0 || cluster.random.IntN(6) == 0 {
		offset := drawDuration(cluster.random, time.Millisecond, 300*time.Millisecond) * drawElement[time.Duration](cluster.random, -1, 1)
		return uint64(hlc.FromTime(cluster.world.GetWallTime().Add(offset)))
	}
	recent := seen[max(len(seen)-drawElement(cluster.random, 2, 10, len(seen)), 0):]
	return max(drawElement(cluster.random, recent...)+cluster.random.Uint64N(4)/2*drawElement(cluster.random, 1, ^uint64(0)), uint64(hlc.MinValidTimestamp))
}

// drawRecentPut returns the key and commit timestamp of a recently acknowledged put, or nil.
func (cluster *cluster) drawRecentPut() (key []byte, commit uint64) {
	acknowledged := cluster.history.acknowledged
	if len(acknowledged) == 0 {
		return nil, 0
	}
	write := drawElement(cluster.random, acknowledged[max(len(acknowledged)-4, 0):]...)
	if index := slices.IndexFunc(write.Mutations, func(mutation checker.Mutation) bool { return !mutation.IsDelete }); index >= 0 {
		return []byte(write.Mutations[index].Key), write.Commit
	}
	return nil, 0
}

func (cluster *cluster) drawWrite() *pb.WriteRequest {
	random, write := cluster.random, &pb.WriteRequest{}
	mutationCount := drawElement(random, 1, 1, 2, 4)
	isLarge := cluster.largeWriteCount > 0 && random.IntN(8) == 0
	if isLarge {
		cluster.largeWriteCount--
		mutationCount = drawElement(random, 1, 2, 2)
	} else if cluster.hasWideWrites {
		mutationCount = 2 + random.IntN(5)
	}
	if random.IntN(6) == 0 {
		mutationCount = drawElement(random, 0, 0, 1)
		for range drawElement(random, 1, 1, 2) {
			write.RangeDeletes = append(write.RangeDeletes, cluster.drawSpan())
		}
		if key, commit := cluster.drawRecentPut(); key != nil && random.IntN(3) == 0 {
			// A deliberate tie, or the cutoff just below it.
			write.RangeDeletes[0], write.Cutoff = pb.NewSpan(keyspan.Span{Start: key, End: makeKey(cluster.keyCount)}), commit-random.Uint64N(3)/2
		} else if random.IntN(4) == 0 {
			write.Cutoff = cluster.drawTimestamp()
		}
	}
	for _, index := range random.Perm(cluster.keyCount)[:mutationCount] {
		mutation := &pb.Mutation{Key: makeKey(index), Delete: random.IntN(7) == 0}
		if !mutation.Delete {
			mutation.Value = cluster.drawValue()
			if isLarge { // Two exceed transport.MaxCopiedBytes.
				mutation.Value = append(mutation.Value, cluster.drawPadding(530_000)...)
			}
		}
		write.Mutations = append(write.Mutations, mutation)
	}
	write.HomePosition = uint32(random.IntN(mutationCount + 1))
	if random.IntN(8) == 0 {
		write.Precondition = &pb.Precondition{Key: cluster.drawKey(), IfAbsent: true}
		if key, commit := cluster.drawRecentPut(); key != nil && random.IntN(3) > 0 {
			write.Precondition = &pb.Precondition{Key: key, IfTimestamp: commit}
		}
	}
	return write
}

func (cluster *cluster) drawRead() *pb.Request {
	var timestamp uint64
	var replica uint32
	if cluster.random.IntN(2) == 0 {
		timestamp = cluster.drawTimestamp()
	}
	if cluster.random.IntN(3) == 0 {
		replica = uint32(drawElement(cluster.random, cluster.machines...).id)
	}
	if cluster.random.IntN(2) == 0 {
		return &pb.Request{Get: &pb.GetRequest{Key: cluster.drawKey(), ReadTimestamp: timestamp, ReplicaNodeId: replica}}
	}
	span := cluster.drawSpan()
	// A span that repeats is served from the page cache.
	if cluster.random.IntN(3) == 0 {
		span = &pb.Span{Start: makeKey(0), End: makeKey(max(cluster.keyCount/cluster.shardCount, 1))}
	}
	return &pb.Request{Scan: &pb.ScanRequest{
		Span: span, ReadTimestamp: timestamp, ReplicaNodeId: replica,
		Limit: drawElement[uint32](cluster.random, 0, 0, 3), Reverse: cluster.random.IntN(2) == 0, Strict: cluster.random.IntN(3) == 0,
	}}
}
