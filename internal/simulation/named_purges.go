package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// callsPerNamedPurge is the mean number of other calls between two named purges.
const callsPerNamedPurge = 15

// scheduleNamedPurges issues named batches. Whoever first learns of one's commit, from an answer or
// from a read, deletes its first key, which the checker requires to be ordered after it.
func (cluster *cluster) scheduleNamedPurges() {
	cluster.world.Schedule(drawInterval(cluster.random, callsPerNamedPurge*cluster.callInterval), func() {
		if !cluster.isFaultPhase() {
			return
		}
		cluster.scheduleNamedPurges()
		if cluster.history.activeCount >= maxActiveCount {
			return
		}
		write := cluster.drawWrite()
		if len(write.Mutations) < 2 {
			write = cluster.drawWrite()
		}
		write.Purge = &pb.PurgeOptions{Name: fmt.Sprint("job ", len(cluster.history.writes))}
		if len(write.RangeDeletes) == 0 && len(write.ListDeletedKeys()) == 0 {
			write.RangeDeletes = []*pb.Span{pb.NewSpan(keyspan.FromKey(cluster.drawKey()))}
		}
		if len(write.Mutations) > 0 {
			// The highest key is the least likely to be in the home shard.
			slices.SortFunc(write.Mutations, func(left, right *pb.Mutation) int { return bytes.Compare(right.Key, left.Key) })
			cluster.injectFaultAtDecision(write)
		}
		drawElement(cluster.random, cluster.clients...).runWrite(write, cutoffFromClient, func(failure *pb.Error) {
			if failure == nil {
				cluster.deleteFromBatch(write)
			}
		})
	})
}

// injectFaultAtDecision starts a fault on the leader of write's first mutation when another node commits write,
// and reads that node's part.
func (cluster *cluster) injectFaultAtDecision(write *pb.WriteRequest) {
	isInjected := false
	isCommitted := func(pending *shard.PendingWrite) bool {
		return pending.CommitTimestamp != 0 && pending.Request.Purge.GetName() == write.Purge.Name
	}
	for _, home := range cluster.listRunning() {
		routes := home.node.Routes
		home.node.Store.Subscribe(store.Observer{OnLeaderState: func(_ identity.ShardID, state *shard.State) {
			if isInjected || !slices.ContainsFunc(state.Pending, isCommitted) {
				return
			}
			isInjected = true
			if part := shardpb.ClipWrite(write, state.Descriptor.GetKeySpan()); len(part.GetMutations()) > 0 {
				cluster.world.Schedule(time.Nanosecond, func() { cluster.readFromBatch(write, part.Mutations[0]) })
			}
			leaderID := identity.NodeID(routes.Find(write.Mutations[0].Key).GetLeaderNodeId())
			if participant := cluster.findMachine(leaderID); participant != nil && participant != home {
				cluster.world.Schedule(time.Nanosecond, func() { cluster.delayParticipant(participant) })
			}
		}})
	}
}

// delayParticipant prefers a pause, because most other faults would not delay the participant's next command.
func (cluster *cluster) delayParticipant(participant *machine) {
	if participant.node == nil || !cluster.isFaultPhase() || len(cluster.faults) == 0 {
		return
	}
	if cluster.random.IntN(4) == 0 {
		cluster.injectFault(participant)
		return
	}
	duration := drawDuration(cluster.random, 100*time.Millisecond, time.Second)
	cluster.printEvent("FAULT %s on node %d, a participant, for %v", FaultPause, participant.id, duration)
	injectPause(participant, duration)
}

func (cluster *cluster) readFromBatch(write *pb.WriteRequest, mutation *pb.Mutation) {
	cluster.clients[0].runRead(&pb.Request{Get: &pb.GetRequest{Key: mutation.Key}}, func(failure *pb.Error) {
		if failure != nil {
			return
		}
		rows := cluster.history.reads[len(cluster.history.reads)-1].Rows
		if len(rows) > 0 && rows[0].Value == checker.HashValue(mutation.Value) {
			cluster.deleteFromBatch(write)
		}
	})
}

func (cluster *cluster) deleteFromBatch(write *pb.WriteRequest) {
	if len(write.Mutations) == 0 || !cluster.isFaultPhase() {
		return
	}
	key := write.Mutations[0].Key
	deletion := &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}}
	if cluster.random.IntN(3) == 0 {
		deletion = &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Delete: true}}}
	}
	// The checker orders two calls only if one ends strictly before the other starts.
	cluster.world.Schedule(time.Nanosecond, func() { cluster.clients[0].runWrite(deletion, cutoffFromClient, func(*pb.Error) {}) })
}

// namedRuns is the runs of one named write by several clients. The history records them as one call.
type namedRuns struct {
	cluster     *cluster
	write       *pb.WriteRequest
	activeCount int
	// result is the first success. ownResultCount counts the successes without already_run.
	result         *pb.WriteResponse
	ownResultCount int
	failure        *pb.Error
	done           func(*pb.Response)
}

// sendWithReruns is sendRun. For a named write, other clients also run it, and done gets the first success.
func (client *client) sendWithReruns(write *pb.WriteRequest, deadline time.Duration, done func(*pb.Response)) {
	cluster := client.cluster
	if write.Purge.GetName() == "" {
		client.sendRun(write, deadline, done)
		return
	}
	runs := &namedRuns{cluster: cluster, write: proto.CloneOf(write), activeCount: 1 + drawElement(cluster.random, 1, 3), done: done}
	for range runs.activeCount - 1 {
		rerun, other := proto.CloneOf(write), drawElement(cluster.random, cluster.clients...)
		if rerun.Purge.RequiresClaim = cluster.random.IntN(2) == 0; rerun.Purge.RequiresClaim {
			rerun.Cutoff = 0
		}
		cluster.world.Schedule(drawDuration(cluster.random, 10*time.Millisecond, time.Second), func() {
			other.sendRun(rerun, cluster.getTime()+other.timeout, other.recordRunInSession(write, runs.handleResponse))
		})
	}
	client.sendRun(write, deadline, client.recordRunInSession(write, runs.handleResponse))
}

func (runs *namedRuns) handleResponse(response *pb.Response) {
	cluster, actual := runs.cluster, response.Write
	runs.activeCount--
	cluster.countOutcome("named run", response.Error)
	if response.Error != nil {
		if runs.failure == nil || rankFailure(response.Error) > rankFailure(runs.failure) {
			runs.failure = response.Error
		}
		if runs.activeCount == 0 && runs.result == nil {
			runs.done(&pb.Response{Error: runs.failure})
			if rankFailure(runs.failure) == 0 {
				cluster.checkFreeName(runs.write)
			}
		}
		return
	}
	if !actual.AlreadyRun {
		runs.ownResultCount++
	}
	if runs.result == nil {
		runs.result = actual
		runs.done(response)
		cluster.checkReceipt(actual, runs.write.ListDeletedKeys())
	}
	if actual.PurgeId != runs.result.PurgeId || actual.Cutoff != runs.result.Cutoff || runs.ownResultCount > 1 {
		cluster.reportFailure("two runs of a named purge got the results %v and %v", runs.result, actual)
	}
}

// rankFailure is the higher, the less failure excludes that the write was applied.
func rankFailure(failure *pb.Error) int {
	switch failure.Code {
	case pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, pb.ErrorCode_ERROR_CODE_SEALED:
		return 0
	case pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED:
		return 2
	default:
		return 1
	}
}

// checkFreeName requires that the name of write has no claim, after all of its runs were refused.
func (cluster *cluster) checkFreeName(write *pb.WriteRequest) {
	cluster.callAnyNode(func(gateway *node.Node) {
		gateway.Purges.CheckPurge(write, func(preview *pb.CheckPurgeResponse, _ *pb.Error) {
			cluster.counts["checked: names of refused runs"]++
			if preview.GetIsInterrupted() {
				cluster.reportFailure("every run of the purge named %q was refused, but the name keeps the cutoff %d", write.Purge.Name, preview.Cutoff)
			}
		})
	}, func(*pb.Error) {})
}

// checkReceipt requires that the system shards hold the receipt of an acknowledged purge after WaitForReceipts.
func (cluster *cluster) checkReceipt(expected *pb.WriteResponse, expectedKeys [][]byte) {
	running := cluster.listRunning()
	if len(running) == 0 {
		return
	}
	gateway := drawElement(cluster.random, running...).node
	compareReceipt := func(actual *shardpb.Receipt, failure *pb.Error) {
		cluster.countOutcome("receipt", failure)
		if failure == nil && (actual.GetCutoff() != expected.Cutoff || !slices.EqualFunc(actual.GetKeys(), expectedKeys, bytes.Equal)) {
			cluster.reportFailure("after WaitForReceipts, the purge %v has the receipt %v", expected, actual)
		} else if failure == nil {
			cluster.checkLookups(gateway, actual, func(*pb.Error) {})
		}
	}
	gateway.Loop.Post(func() {
		gateway.Coordinator.WaitForReceipts(func(failure *pb.Error) {
			if failure == nil {
				gateway.Purges.Receipts.FindReceipt(expected.PurgeId, compareReceipt)
			}
		})
	})
}
