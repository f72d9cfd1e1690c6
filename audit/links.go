package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// linkCutDuration is the least time for which a link stays cut.
	linkCutDuration = 6 * time.Second
	// relayTimeout is how long a write may take while a link is cut.
	relayTimeout = 5 * time.Second
	// largeMutationCount is above the sizes from which nodes handle a write as a large one.
	largeMutationCount = 2000
)

// shardLeader is a node and a key of a shard that it leads.
type shardLeader struct {
	node *node
	key  string
}

// findTwoLeaders returns two nodes that lead a shard each, preferring the first of nodes.
func (run *auditRun) findTwoLeaders(nodes []*node) (leaders []shardLeader, err error) {
	for _, asked := range nodes {
		routes, err := asked.getRoutes()
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(routes.Routes, func(route *pb.Route) bool { return route.LeaderNodeId == asked.id.Load() }); index >= 0 {
			if leaders = append(leaders, shardLeader{asked, getShardSpan(routes.Routes[index].Shard).start}); len(leaders) == 2 {
				return leaders, nil
			}
		}
	}
	return nil, fmt.Errorf("%d nodes lead a shard, expected 2", len(leaders))
}

// cutLeaderLink holds the traffic between two leaders, each of which keeps its majority. Writes to
// both of their shards must still be acknowledged, also if they arrive at one of the two.
func (run *auditRun) cutLeaderLink(nodes []*node) {
	// A split or a move could end the fault by changing a leader.
	run.shardChanges.Lock()
	defer run.shardChanges.Unlock()
	var leaders []shardLeader
	err := run.retryUntilSuccess(recoveryTimeout, func() (err error) {
		leaders, err = run.findTwoLeaders(nodes)
		return err
	})
	if run.checkPromise(promiseRecovery, err == nil, "%v", err); err != nil {
		return
	}
	run.cutLink.Store(&[]uint32{leaders[0].node.id.Load(), leaders[1].node.id.Load()})
	defer run.cutLink.Store(nil)
	deadline := time.Now().Add(linkCutDuration)
	var writers sync.WaitGroup
	for _, receiver := range leaders {
		for _, mutationCount := range []int{len(leaders), largeMutationCount} {
			writers.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
					run.auditRelayedWrite(receiver.node, leaders, mutationCount)
				}
			})
		}
	}
	writers.Wait()
}

// auditRelayedWrite deletes keys that no write puts, so the record does not need it.
func (run *auditRun) auditRelayedWrite(receiver *node, leaders []shardLeader, mutationCount int) {
	write := &pb.WriteRequest{HomePosition: 1 + rand.Uint32N(2)}
	for index := range mutationCount {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: fmt.Appendf(nil, "%s/absent%d", leaders[index%2].key, index), Delete: true})
	}
	err := run.retryUntilSuccess(relayTimeout, func() error {
		_, _, err := sendRequest(receiver, &pb.Request{Write: write}, relayTimeout)
		return err
	})
	run.checkPromise(promiseLinks, err == nil, "without the link between nodes %d and %d, a write of %d mutations through node %d failed for %v: %v",
		leaders[0].node.id.Load(), leaders[1].node.id.Load(), mutationCount, receiver.id.Load(), relayTimeout, err)
}
