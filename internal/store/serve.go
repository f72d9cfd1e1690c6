package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Serve makes one attempt of a validated write or read on the local replica that holds its key. The keys of a multi-get
// are sorted and distinct. A read with a timestamp or a session uses any replica; the others need the leader. respond runs on the
// loop for a write, and on any goroutine for a read.
func (store *Store) Serve(request *pb.Request, respond Responder) {
	store.ServeGuarded(request, nil, respond)
}

// ServeGuarded is Serve for a request that guard may refuse.
func (store *Store) ServeGuarded(request *pb.Request, guard Guard, respond Responder) {
	key := getRoutingKey(request)
	local := store.dataSearch.findShard(store.dataShards, key)
	if local == nil {
		respond(&pb.Response{Error: store.redirectKey(key)})
		return
	}
	if failure := store.Repair.Adoption.CheckShard(local.id); failure != nil {
		respond(&pb.Response{Error: failure})
		return
	}
	local.load.RecordRequest(key, request)
	if store.OnRequest != nil {
		store.OnRequest(key, request)
	}
	store.serveOnShard(local.id, local, request, guard, respond)
}

// ServeSystem is Serve for the system key space.
func (store *Store) ServeSystem(request *pb.Request, respond Responder) {
	key := getRoutingKey(request)
	local := store.systemShards.findShard(key)
	if local == nil {
		respond(&pb.Response{Error: store.newUnknownKeyError()})
		return
	}
	if local.id != identity.DirectoryShardID { // Balancing leaves the directory alone.
		local.load.RecordRequest(key, request)
	}
	store.serveOnShard(local.id, local, request, nil, respond)
}

func (store *Store) newUnknownKeyError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "node %d has no replica for the key", store.options.NodeID)
}

// redirectKey refuses a data key without a local replica, and names its cached route.
func (store *Store) redirectKey(key []byte) *pb.Error {
	failure, route := store.newUnknownKeyError(), store.options.Routes.Find(key)
	if route != nil {
		failure.Routes = []*pb.Route{{Shard: route.Shard, LeaderNodeId: route.LeaderNodeId, Term: route.Term}}
	}
	if store.OnStaleRoute != nil && (route == nil || route.Shard.FindReplica(store.options.NodeID) != nil) {
		store.OnStaleRoute(key)
	}
	return failure
}

func getRoutingKey(request *pb.Request) []byte {
	switch {
	case request.Write != nil:
		return request.Write.GetHomeKey()
	case request.Get != nil:
		return request.Get.Key
	case request.MultiGet != nil:
		return request.MultiGet.Keys[0]
	case request.GetUsage != nil:
		return request.GetUsage.Span.Start
	default:
		return request.Scan.GetSpan().GetStart()
	}
}

func (store *Store) serveOnShard(id identity.ShardID, local *localShard, request *pb.Request, guard Guard, respond Responder) {
	target, failure := store.getReplica(id, local)
	parameter := "read_timestamp"
	timestamp := hlc.Timestamp(request.GetReadTimestamp())
	if request.Write != nil {
		parameter, timestamp = "cutoff", hlc.Timestamp(request.Write.Cutoff)
	}
	session := request.GetSession()
	if session != nil {
		parameter, timestamp = "session.min_timestamp", hlc.Timestamp(session.MinTimestamp)
	}
	respondToRead := respond
	if guard != nil && failure == nil && request.Write == nil {
		respondToRead = guardRead(guard, target.GetMachine(), respond)
	}
	switch {
	case failure != nil:
	case !store.Timestamps.IsTimestampAllowed(target, timestamp):
		store.serveAfterPoll(id, parameter, timestamp, request, guard, respond)
	case request.Write != nil && !store.Timestamps.IsAfterTimestampAllowed(target, hlc.Timestamp(request.Write.AfterTimestamp)):
		store.serveAfterPoll(id, "after_timestamp", hlc.Timestamp(request.Write.AfterTimestamp), request, guard, respond)
	case request.Write != nil:
		target.WriteGuarded(request.Write, store.addDeadline(guard, request), addPreconditionTimestamp(target, request.Write, respond))
	case session != nil && local.span.ContainsSpan(getSessionSpan(request)):
		target.ReadInSession(request, getSessionSpan(request), timestamp, respondToRead)
	case request.Get != nil:
		target.Read(request, keyspan.FromKey(request.Get.Key), hlc.Timestamp(request.Get.ReadTimestamp), respondToRead)
	case request.MultiGet != nil && local.span.ContainsSpan(shard.GetKeyHull(request.MultiGet.Keys)):
		target.Read(request, shard.GetKeyHull(request.MultiGet.Keys), timestamp, respondToRead)
	case request.GetUsage != nil && local.span.ContainsSpan(request.GetUsage.Span.GetKeySpan()):
		store.Inspector.ServeUsage(target, request.GetUsage.Span.GetKeySpan(), respondToRead)
	case request.Scan == nil && request.MultiGet == nil && request.GetUsage == nil:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a direct request must be a write, a get or a scan")
	case request.Scan != nil && local.span.ContainsSpan(request.Scan.Span.GetKeySpan()):
		target.Read(request, request.Scan.Span.GetKeySpan(), hlc.Timestamp(request.Scan.ReadTimestamp), respondToRead)
	default:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "the read extends past the end of shard %d", id)
		failure.Routes = []*pb.Route{target.GetRoute()}
	}
	if failure != nil {
		respond(&pb.Response{Error: failure})
	}
}

// serveAfterPoll serves request once timestamp, the value of its parameter, is allowed.
func (store *Store) serveAfterPoll(id identity.ShardID, parameter string, timestamp hlc.Timestamp, request *pb.Request, guard Guard,
	respond Responder) {
	store.Timestamps.AwaitTimestamp(id, parameter, timestamp, func(failure *pb.Error) {
		switch {
		case failure != nil:
			respond(&pb.Response{Error: failure})
		case id.IsSystem():
			store.ServeSystem(request, respond)
		default:
			store.ServeGuarded(request, guard, respond)
		}
	})
}

// getReplica returns the running replica of local, which may be nil.
func (store *Store) getReplica(id identity.ShardID, local *localShard) (*replica.Replica, *pb.Error) {
	switch {
	case local == nil:
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "node %d has no replica of shard %d", store.options.NodeID, id)
	case !local.isRunning():
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the replica of shard %d on node %d is being rebuilt or removed", id,
			store.options.NodeID)
	}
	return local.replica, nil
}

func (store *Store) findReplica(id identity.ShardID) (*replica.Replica, *pb.Error) {
	return store.getReplica(id, store.shardsByID[id])
}

// Propose logs a command that does not change the descriptor, on a shard that this node leads.
func (store *Store) Propose(id identity.ShardID, command *shardpb.Command, done func(shard.Result)) {
	store.ProposeStep(id, command, replica.DueNow, nil, done)
}

// ReadState reads the state of a shard that this node leads, linearizably. If span is not nil, it
// first waits for the writes that are prepared in the shard's part of it; the state's
// HighestTimestamp is then the timestamp of a latest read. The caller checks the state's descriptor.
func (store *Store) ReadState(id identity.ShardID, span *keyspan.Span, done func(*shard.State, *pb.Error)) {
	target, failure := store.findReplica(id)
	if failure != nil {
		done(nil, failure)
		return
	}
	target.WaitUntilReadable(span, 0, func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			done(target.GetState(), nil)
		}
	})
}

// WaitForTimestamp waits until the local replica's state is final for span at readTimestamp. The
// caller may then read the machine at that timestamp, on the executor.
func (store *Store) WaitForTimestamp(id identity.ShardID, span keyspan.Span, readTimestamp hlc.Timestamp,
	done func(*shard.Machine, *pb.Error)) {
	store.waitUntilReadable(id, &span, "read_timestamp", readTimestamp, done)
}

// WaitForCutoff waits until the local replica has applied its log through cutoff. Prepared writes may be unresolved.
func (store *Store) WaitForCutoff(id identity.ShardID, cutoff hlc.Timestamp, done func(*shard.Machine, *pb.Error)) {
	store.waitUntilReadable(id, nil, "cutoff", cutoff, done)
}

func (store *Store) waitUntilReadable(id identity.ShardID, span *keyspan.Span, parameter string, readTimestamp hlc.Timestamp,
	done func(*shard.Machine, *pb.Error),
) {
	target, failure := store.findReplica(id)
	if failure != nil {
		done(nil, failure)
		return
	}
	if !store.Timestamps.IsTimestampAllowed(target, readTimestamp) {
		store.Timestamps.AwaitTimestamp(id, parameter, readTimestamp, func(failure *pb.Error) {
			if failure != nil {
				done(nil, failure)
			} else {
				store.waitUntilReadable(id, span, parameter, readTimestamp, done)
			}
		})
		return
	}
	target.WaitUntilReadable(span, readTimestamp, func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			done(target.GetMachine(), nil)
		}
	})
}

// FindShard returns the data shard whose local replica contains key.
func (store *Store) FindShard(key []byte) (identity.ShardID, bool) {
	id := store.FindShardIn(false, key)
	return id, id != 0
}

// GetRoute returns what the local replica knows about its shard, or nil if there is none.
func (store *Store) GetRoute(id identity.ShardID) *pb.Route {
	if target, _ := store.findReplica(id); target != nil {
		return target.GetRoute()
	}
	return nil
}

// splitBufferDivisor gives the share of the write buffers' budget that a split may flush by itself.
const splitBufferDivisor = 256

// Split moves [keys[i], keys[i+1]) of a shard that this node leads to the new shard shardIDs[i].
func (store *Store) Split(id identity.ShardID, keys [][]byte, shardIDs []identity.ShardID, done func(*pb.Error)) {
	store.SplitWithBoundary(id, keys, shardIDs, nil, done)
}

// SplitWithBoundary is Split for new shards that record boundary, which may be nil.
func (store *Store) SplitWithBoundary(id identity.ShardID, keys [][]byte, shardIDs []identity.ShardID, boundary *shardpb.Boundary,
	done func(*pb.Error),
) {
	target, failure := store.findReplica(id)
	if failure == nil {
		failure = target.CheckSplitMemory(keys)
	}
	if failure != nil {
		done(failure)
	} else {
		store.FlushReplicas(target, func() { target.Split(keys, shardIDs, boundary, done) })
	}
}

// AddReplica adds a learner on node to a shard that this node leads, and then calls done. The
// shard's leader completes the move: the learner becomes a voter, and the voter replaces leaves.
func (store *Store) AddReplica(id identity.ShardID, generation uint64, node identity.NodeID, replaces identity.ReplicaID,
	done func(*pb.Error)) {
	if target, failure := store.findReplica(id); failure != nil {
		done(failure)
	} else {
		target.AddReplica(generation, node, replaces, done)
	}
}

// PrepareToLead indexes the write buffers of the given shards, which their first reads would otherwise
// wait for, and then calls done.
func (store *Store) PrepareToLead(ids []identity.ShardID, done func()) {
	var trees []*lsm.Tree
	for _, id := range ids {
		if target, _ := store.findReplica(id); target != nil {
			trees = append(trees, target.GetMachine().GetTree())
		}
	}
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskApply, func() error {
		for _, tree := range trees {
			tree.IndexBuffers()
		}
		return nil
	}, func(error) { done() })
}

// TransferLeader starts to hand a shard's leadership to node, or to any follower if node is zero.
func (store *Store) TransferLeader(id identity.ShardID, node identity.NodeID) *pb.Error {
	target, failure := store.findReplica(id)
	if failure != nil {
		return failure
	}
	return target.TransferLeadership(node)
}
