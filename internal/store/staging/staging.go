// Package staging puts a table of a restore on every replica of its shard, before the log entry that adopts it.
// See journal/restored-tables.md.
//
// Everything here belongs to the node's event loop unless its comment says otherwise.
package staging

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	// pieceTimeout bounds the wait for a piece, and for its reply.
	pieceTimeout = 10 * time.Second
	// sweepInterval separates the searches for staged tables that no entry can adopt any more.
	sweepInterval = time.Second
)

var pieceMethod = rpc.NewMethod[storepb.StagedPiece, storepb.StagedPieceReply](165).AsBulk()

// Options configures a Service.
type Options struct {
	NodeID   identity.NodeID
	Loop     env.Loop
	Executor env.Executor
	Endpoint *rpc.Endpoint
	Liveness *liveness.Monitor
	Engine   *lsm.Engine
	Random   *rand.Rand
	Logger   *slog.Logger
	// FindReplica returns a shard's running replica, or nil. HasShard also reports a stopped one.
	FindReplica func(identity.ShardID) *replica.Replica
	HasShard    func(identity.ShardID) bool
	IsDiskFull  func() bool
	// OnFailure reports an error after which the node must stop.
	OnFailure func(error)
}

// Service sends, receives and removes the node's staged tables.
type Service struct {
	Options
	// writers has the tables that the node is building, sending or receiving.
	writers    map[uint64]*tableWriter
	isSweeping bool
}

// tableWriter is one node's copy of a table.
type tableWriter struct {
	*lsm.StagingWriter
	label lsm.StagingLabel
	span  keyspan.Span
	// erasedThrough is the watermark of the shard's tree at the start.
	erasedThrough hlc.Timestamp
	// These belong to a receiver. timeout is nil while a task writes a piece.
	nextSequence uint64
	timeout      env.Timer
}

// New returns a Service without transfers.
func New(options Options) *Service {
	return &Service{Options: options, writers: map[uint64]*tableWriter{}}
}

// RegisterHandler makes the service receive tables.
func (service *Service) RegisterHandler() { pieceMethod.Handle(service.Endpoint, service.handlePiece) }

// openWriter fails unless the node's replica could adopt a table with label. Its watermark then precedes every purge of the rows.
func (service *Service) openWriter(label lsm.StagingLabel, span keyspan.Span) (*tableWriter, error) {
	local := service.FindReplica(label.ShardID)
	switch {
	case local == nil || !local.GetState().IsRestoring() || local.GetState().Restore.Id != label.RestoreID:
		return nil, fmt.Errorf("node %d has no replica of shard %d that restore %d has closed", service.NodeID, label.ShardID, label.RestoreID)
	case local.GetState().Descriptor.Generation > label.Generation:
		return nil, fmt.Errorf("shard %d has left generation %d", label.ShardID, label.Generation)
	case service.IsDiskFull():
		return nil, fmt.Errorf("the disk of node %d is full", service.NodeID)
	}
	writer := &tableWriter{label: label, span: span, erasedThrough: local.GetMachine().GetTree().GetErasedThrough()}
	writer.StagingWriter, service.writers[label.ID] = service.Engine.NewStagingWriter(label, span, writer.erasedThrough), writer
	return writer, nil
}

// closeWriter follows the writer's last task. err is that task's.
func (service *Service) closeWriter(writer *tableWriter, err error) {
	if errors.Is(err, syscall.EIO) {
		service.OnFailure(err)
	}
	delete(service.writers, writer.label.ID)
	service.Executor.Submit(env.TaskFlush, writer.Close)
	service.StartSweep()
}

func (service *Service) handlePiece(_ identity.NodeID, piece *storepb.StagedPiece, respond func(*storepb.StagedPieceReply)) {
	writer := service.writers[piece.Id]
	switch {
	case writer == nil && piece.Sequence == 0:
		label := lsm.StagingLabel{ID: piece.Id, ShardID: identity.ShardID(piece.ShardId), Generation: piece.Generation, RestoreID: piece.RestoreId}
		var err error
		if writer, err = service.openWriter(label, piece.Span.GetKeySpan()); err != nil {
			respond(&storepb.StagedPieceReply{Refusal: err.Error()})
			return
		}
	case writer == nil || piece.Sequence > writer.nextSequence:
		respond(&storepb.StagedPieceReply{Refusal: fmt.Sprintf("node %d does not expect piece %d of table %#x", service.NodeID, piece.Sequence, piece.Id)})
		return
	case piece.Sequence < writer.nextSequence || writer.timeout == nil:
		return // A duplicate. The original gets the reply.
	default:
		writer.timeout.Cancel()
	}
	writer.timeout, writer.nextSequence = nil, piece.Sequence+1
	reply := new(storepb.StagedPieceReply)
	env.RunTask(service.Executor, service.Loop, env.TaskFlush, func() (err error) {
		reply.IsStaged, err = writer.AddPiece(piece.Data)
		return err
	}, func(err error) {
		if err != nil {
			reply.Refusal = fmt.Sprintf("node %d: %v", service.NodeID, err)
		}
		if err != nil || reply.IsStaged {
			service.closeWriter(writer, err)
		} else {
			writer.timeout = service.Loop.Schedule(pieceTimeout, func() { service.closeWriter(writer, nil) })
		}
		respond(reply)
	})
}

// StartSweep removes the staged tables as they become obsolete, until none remains.
func (service *Service) StartSweep() {
	if service.isSweeping || len(service.Engine.ListStagedTables()) == 0 {
		return
	}
	service.isSweeping = true
	service.Loop.Schedule(sweepInterval, func() {
		obsolete := slices.DeleteFunc(service.Engine.ListStagedTables(), service.mayBeAdopted)
		env.RunTask(service.Executor, service.Loop, env.TaskFlush, func() (err error) {
			for _, staged := range obsolete {
				err = errors.Join(err, service.Engine.RemoveStagedTable(staged.ID))
			}
			return err
		}, func(err error) {
			if err != nil {
				service.Logger.Warn("cannot remove the marker of a staged table", "error", err)
			}
			service.isSweeping = false
			service.StartSweep()
		})
	})
}

// mayBeAdopted reports whether an entry that the replica has not applied may adopt staged. An adoption writes a checkpoint, so it is never replayed.
func (service *Service) mayBeAdopted(staged lsm.StagedTable) bool {
	local := service.FindReplica(staged.ShardID)
	if !staged.IsUsable() || local == nil {
		return staged.IsUsable() && service.HasShard(staged.ShardID)
	}
	return local.GetState().MayAdoptTable(staged.StagingLabel, staged.Span)
}

// AddWatermarks adds those of the tables that may not have a file yet.
func (service *Service) AddWatermarks(builder *watermark.Builder) {
	for _, writer := range service.writers {
		builder.AddSpan(writer.span, writer.erasedThrough)
	}
}
