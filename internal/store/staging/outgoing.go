package staging

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

const (
	pieceBytes = 512 << 10
	// resendDelay is the wait after the transport's queue had no room for a piece.
	resendDelay = 10 * time.Millisecond
)

// Outgoing is a table that this node builds. Its AddRow and FinishRows may run in a task.
type Outgoing struct {
	*tableWriter
	service *Service
	peers   []identity.NodeID
}

// BeginTable returns a table for the keys of local from start on, up to the next restored ones. The result is nil if the shard has the
// rows at start, or unless all its replicas are live voters. Otherwise the caller closes it.
func (service *Service) BeginTable(local *replica.Replica, restoreID uint64, start []byte) *Outgoing {
	state := local.GetState()
	span := state.FindUnrestoredSpan(start)
	if span == nil || service.Engine.GetSnapshotTableBytes() == 0 || !state.SupportsRestoredTables() ||
		slices.ContainsFunc(state.Descriptor.Replicas, func(member *pb.ReplicaDescriptor) bool {
			return member.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER || member.GetNode() != service.NodeID && !service.Liveness.IsLive(member.GetNode())
		}) {
		return nil
	}
	label := lsm.StagingLabel{ID: service.Random.Uint64(), ShardID: local.GetShardID(), Generation: state.Descriptor.Generation, RestoreID: restoreID}
	writer, err := service.openWriter(label, *span)
	if err != nil {
		return nil
	}
	peers := slices.DeleteFunc(state.Descriptor.ListNodes(), func(node identity.NodeID) bool { return node == service.NodeID })
	return &Outgoing{tableWriter: writer, service: service, peers: peers}
}

// GetReference returns what the entry that adopts the table logs.
func (outgoing *Outgoing) GetReference() *shardpb.StagedTable {
	return &shardpb.StagedTable{Id: outgoing.label.ID, ShardId: uint64(outgoing.label.ShardID), Generation: outgoing.label.Generation}
}

// Close follows the last task. err is that task's.
func (outgoing *Outgoing) Close(err error) { outgoing.service.closeWriter(outgoing.tableWriter, err) }

// Send follows FinishRows. done gets nil once every other replica has staged the table, whose keys are in span.
func (outgoing *Outgoing) Send(span keyspan.Span, done func(error)) {
	if len(outgoing.peers) == 0 {
		done(nil)
		return
	}
	label := outgoing.label
	first := &storepb.StagedPiece{Id: label.ID, ShardId: uint64(label.ShardID), Generation: label.Generation, RestoreId: label.RestoreID, Span: pb.NewSpan(span)}
	outgoing.advancePieces(nil, first, false, done)
}

// advancePieces sends current to all peers while it reads next. Either may be nil.
func (outgoing *Outgoing) advancePieces(current, next *storepb.StagedPiece, isCurrentLast bool, done func(error)) {
	service, pendingCount, isNextLast := outgoing.service, 1, false
	var failure error
	finishStep := func(err error) {
		failure, pendingCount = cmp.Or(failure, err), pendingCount-1
		switch {
		case pendingCount > 0:
		case failure != nil || next == nil:
			done(failure)
		case isNextLast:
			outgoing.advancePieces(next, nil, true, done)
		default:
			outgoing.advancePieces(next, &storepb.StagedPiece{Id: next.Id, Sequence: next.Sequence + 1, Data: current.GetData()}, false, done)
		}
	}
	if next != nil {
		pendingCount++
		env.RunTask(service.Executor, service.Loop, env.TaskFlush, func() (err error) {
			next.Data, isNextLast, err = outgoing.AppendPiece(next.Data[:0], pieceBytes)
			return err
		}, finishStep)
	}
	for index := 0; current != nil && index < len(outgoing.peers); index++ {
		pendingCount++
		service.sendPiece(outgoing.peers[index], current, isCurrentLast, service.Loop.GetMonotonicTime()+pieceTimeout, finishStep)
	}
	finishStep(nil)
}

func (service *Service) sendPiece(node identity.NodeID, piece *storepb.StagedPiece, isLast bool, deadline time.Duration, done func(error)) {
	pieceMethod.Call(service.Endpoint, node, piece, pieceTimeout, func(reply *storepb.StagedPieceReply, err error) {
		switch {
		case errors.Is(err, rpc.ErrNotDelivered) && service.Loop.GetMonotonicTime() < deadline && service.Liveness.IsLive(node):
			service.Loop.Schedule(resendDelay, func() { service.sendPiece(node, piece, isLast, deadline, done) })
		case err != nil:
			done(fmt.Errorf("node %d: %w", node, err))
		case reply.Refusal != "" || reply.IsStaged != isLast:
			done(fmt.Errorf("piece %d was not stored: %s", piece.Sequence, reply.Refusal))
		default:
			done(nil)
		}
	})
}
