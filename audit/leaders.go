package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const drainEvent = "leaderships of nodes just before their drain"

// leadership is a node's report that it leads a shard in a term.
type leadership struct {
	shardID, term uint64
	nodeID        uint32
}

// drainRecord has the shards that a node led after its drain had succeeded.
type drainRecord struct {
	nodeID      uint32
	leaderships []leadership
}

func listLeaderships(status *pb.NodeStatus) (leaderships []leadership) {
	for _, replica := range status.GetReplicas() {
		if replica.IsLeader {
			leaderships = append(leaderships, leadership{replica.Route.Shard.Id, replica.Route.Term, status.NodeId})
		}
	}
	return leaderships
}

// findBusiestLeader returns the node that leads the most shards, which is usually the primary of a cell.
func findBusiestLeader(nodes []*node) *node {
	leaderCounts := map[*node]int{}
	for _, asked := range nodes {
		status, _ := asked.getStatus() // A node that does not answer counts as leading nothing.
		leaderCounts[asked] = len(listLeaderships(status))
	}
	return slices.MaxFunc(nodes, func(left, right *node) int { return leaderCounts[left] - leaderCounts[right] })
}

// transferLeader competes with the cluster's own transfers. A refusal is expected during a fault.
func (run *auditRun) transferLeader() {
	routes, err := run.pickNode().getRoutes()
	if err != nil || len(routes.Routes) == 0 {
		return
	}
	shard := routes.Routes[rand.IntN(len(routes.Routes))].Shard
	if run.runCommand(nil, "shard", "transfer-leader", fmt.Sprint(shard.Id), "--to", fmt.Sprint(pickReplicaNodeID(shard))) == nil {
		run.countEvents("transfer commands", 1)
	}
}

// drainLeader drains the busiest leader. Neither the cluster nor an operator may then give it a shard.
func (run *auditRun) drainLeader(nodes []*node) {
	drained := findBusiestLeader(nodes)
	runDrain := func(flags ...string) {
		err := run.retryUntilSuccess(recoveryTimeout, func() error {
			return run.runCommand(nil, append([]string{"node", "drain", fmt.Sprint(drained.id.Load())}, flags...)...)
		})
		run.checkPromise(promiseRecovery, err == nil, "%v", err)
	}
	status, _ := drained.getStatus() // The event is required, so a missing answer shows.
	run.countEvents(drainEvent, len(listLeaderships(status)))
	runDrain()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for range 4 {
		startRepeating(ctx, &group, 50*time.Millisecond, run.transferLeader)
	}
	observed := drainRecord{nodeID: drained.id.Load()}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		status, _ := drained.getStatus() // A missing answer shows no leadership.
		observed.leaderships = append(observed.leaderships, listLeaderships(status)...)
	}
	run.record.drains = append(run.record.drains, observed)
	runDrain("--cancel")
	group.Wait()
}

// starveLeader stops the busiest leader for most of the time, too briefly for an election, so that the cluster transfers its shards.
func (run *auditRun) starveLeader(nodes []*node) {
	starved := findBusiestLeader(nodes)
	for range 60 {
		signalNodes(syscall.SIGSTOP, starved)
		time.Sleep(70 * time.Millisecond)
		signalNodes(syscall.SIGCONT, starved)
		time.Sleep(30 * time.Millisecond)
	}
}

func (checker checker) checkLeaders() {
	leaderIDs := map[leadership]uint32{}
	for reported := range checker.record.leaderships {
		term := leadership{shardID: reported.shardID, term: reported.term}
		checker.checkPromise(promiseLeaders, leaderIDs[term] == 0, "nodes %d and %d both led shard %d in term %d", leaderIDs[term], reported.nodeID, term.shardID, term.term)
		leaderIDs[term] = reported.nodeID
	}
	for _, drain := range checker.record.drains {
		checker.checkPromise(promiseLeaders, len(drain.leaderships) == 0, "the drained node %d led %+v", drain.nodeID, slices.Compact(drain.leaderships))
	}
}
