package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// bulkPrefix begins the last shard. Its rows fill over one table of 64 MiB, from which size a follower sends the snapshot.
	bulkPrefix                  = "tz/"
	bulkRowCount, bulkBatchSize = 200_000, 1000
)

func (run *auditRun) writeBulkRows() {
	run.lastWriteID.Add(750) // The IDs up to 999 have the longest values.
	for first := 0; first < bulkRowCount; first += bulkBatchSize {
		write := &writeRecord{}
		for index := range bulkBatchSize {
			write.puts = append(write.puts, fmt.Sprintf("%s%06d", bulkPrefix, first+index))
		}
		run.runToEnd(write)
	}
}

// moveReplica moves a random replica of shard to target, and reads the new replica's rows: the current ones, and those
// from before the move, which include the versions that have been deleted since.
func (run *auditRun) moveReplica(shard *pb.ShardDescriptor, target *node) {
	bounds, targetID := getShardSpan(shard), target.id.Load()
	earlierTimestamp := uint64(time.Now().Add(-rand.N(history / 2)).UnixNano())
	if run.runCommand(nil, "shard", "move", fmt.Sprint(shard.Id), "--from", fmt.Sprint(pickReplicaNodeID(shard)), "--to", fmt.Sprint(targetID)) != nil {
		return
	}
	run.countEvents("move commands", 1)
	if bounds.start < bounds.end {
		for _, timestamp := range []uint64{earlierTimestamp, uint64(time.Now().UnixNano())} {
			_, _ = run.runRead(readRecord{span: bounds, requestedTimestamp: timestamp, replicaNode: targetID, followsMove: true}, 1000)
		}
	}
}

// interruptMoves gives one node a replica of each shard that it lacks, which includes the last, and meanwhile kills it or a possible sender.
func (run *auditRun) interruptMoves(nodes []*node) {
	for range 3 {
		routes, err := run.pickNode().getRoutes()
		if err != nil || len(routes.Routes) == 0 {
			continue
		}
		lastShard := routes.Routes[len(routes.Routes)-1].Shard
		target := nodes[max(0, slices.IndexFunc(nodes, func(candidate *node) bool { return !candidate.holdsReplica(lastShard) }))]
		shards := slices.DeleteFunc(routes.Routes, func(route *pb.Route) bool { return target.holdsReplica(route.Shard) })
		for _, route := range shards {
			run.retries.Go(func() { run.moveReplica(route.Shard, target) })
		}
		time.Sleep(rand.N(400 * time.Millisecond))
		killed := []*node{target, run.pickNode()}[rand.IntN(2)]
		killNodes(killed)
		run.startNodes(killed)
		err = run.retryUntilSuccess(recoveryTimeout, run.checkHealth)
		run.checkPromise(promiseRecovery, err == nil, "%v after an interrupted move: %v", recoveryTimeout, err)
	}
}
