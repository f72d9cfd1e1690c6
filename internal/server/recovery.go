package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// errRestart ends a Server whose recovery state has changed. Run then starts another in the same process.
var errRestart = errors.New("the node restarts for a recovery")

// recoveryService answers "tidemark recover".
type recoveryService struct {
	recoverypb.UnimplementedRecoveryServer
	server *Server

	// mutex guards the fields below, and the writes of state.
	mutex sync.Mutex
	state recovery.NodeState
	// isReady is set from when the node has read its files until it decides to restart. Only then may state change.
	isReady bool
	// frozenReport is nil unless the node is frozen.
	frozenReport *recovery.Report
}

// loadState reads the node's recovery state, and sets the cluster of its identity to the last successor.
func (service *recoveryService) loadState() error {
	stored := *service.server.identity.Load()
	var seed directory.Seed
	if err := seed.UnmarshalVT(stored.Seed); err != nil {
		return fmt.Errorf("decode %s: %w", identityFileName, err)
	}
	owner := identity.Owner{ClusterID: stored.ClusterID, NodeID: stored.NodeID}
	state, err := recovery.ReadNodeState(osfs.New(), service.server.config.DataDirectory, owner, seed.Recoveries)
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.state, stored.ownerClusterID, stored.ClusterID = state, owner.ClusterID, state.GetClusterID()
	service.server.identity.Store(&stored)
	return err
}

func (service *recoveryService) getState() recovery.NodeState {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	return service.state
}

func (service *recoveryService) setReady(state recovery.NodeState, frozenReport *recovery.Report) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.state, service.frozenReport, service.isReady = state, frozenReport, true
}

func (service *recoveryService) Step(ctx context.Context, request *recovery.Request) (*recovery.Report, error) {
	server := service.server
	// A frozen node has no roles, so a caller that depends on one could not continue.
	if failure := server.admitStartupCall(ctx, recoverypb.Recovery_Step_FullMethodName); failure != nil {
		return nil, failure
	}
	if err := recovery.ValidateRequest(request); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	report, err := service.handleRequest(request)
	if report == nil && err == nil {
		report, err = callOnLoop(ctx, server, func(done func(*recovery.Report, *pb.Error)) {
			if report, err := server.node.MakeRecoveryReport(); err != nil {
				done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err))
			} else {
				done(report, nil)
			}
		})
	}
	if err != nil {
		return nil, err
	}
	for _, address := range server.config.JoinAddresses {
		report.Peers = append(report.Peers, &pb.NodeAddress{Address: address})
	}
	return report, nil
}

// handleRequest returns no report if the node keeps running.
func (service *recoveryService) handleRequest(request *recovery.Request) (*recovery.Report, error) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if !service.isReady {
		return service.state.MakeReport(), nil
	}
	next, isChanged := service.state.HandleRequest(request, rand.Uint64())
	if !isChanged {
		return proto.CloneOf(service.frozenReport), nil
	}
	server := service.server
	// A write that fails may still have replaced the file, so the node reads it again.
	defer server.fail(errRestart)
	service.isReady = false
	if err := next.Write(osfs.New(), server.config.DataDirectory); err != nil {
		return nil, fmt.Errorf("node %d cannot store its recovery state: %w", next.Owner.NodeID, err)
	}
	service.state = next
	server.logger.Warn("restarting for 'tidemark recover'", "cluster_id", next.GetClusterID(), "is_frozen", next.FreezeToken != 0)
	return next.MakeReport(), nil
}

// serveFrozen answers only startupServer's methods until ctx ends.
func (server *Server) serveFrozen(ctx context.Context, frozen *node.FrozenError, startupServer *guardedRegistrar) error {
	server.loop.RequestStop()
	server.loop.Run()
	server.network.Close()
	server.executor.Close()
	if err := server.closeFileSystem(); err != nil {
		return err
	}
	server.logger.Warn(frozen.Error())
	server.setStartupReason(frozen.Error())
	server.recovery.setReady(frozen.State, frozen.Report)
	<-ctx.Done()
	forcedStop := time.AfterFunc(stopGracePeriod, startupServer.Stop)
	defer forcedStop.Stop()
	startupServer.GracefulStop()
	return context.Cause(ctx)
}

func (service *adminService) FinishRecovery(ctx context.Context, request *pb.FinishRecoveryRequest) (*pb.FinishRecoveryResponse, error) {
	if actualID := uint64(service.server.identity.Load().ClusterID); request.ClusterId != actualID {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cluster_id is %d, expected %d", request.ClusterId, actualID)
	}
	return callWithRolesCheck(ctx, service.server, pb.Admin_FinishRecovery_FullMethodName,
		func(rolesCheck *directory.Change, done func(*pb.FinishRecoveryResponse, *pb.Error)) {
			service.server.node.Directory.FinishRecovery(rolesCheck, func(failure *pb.Error) {
				done(&pb.FinishRecoveryResponse{}, failure)
			})
		})
}
