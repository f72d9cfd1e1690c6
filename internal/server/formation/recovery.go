package formation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/store/diskspace"
	"github.com/wilvane/tidemark/internal/version"
)

// ErrRestart ends a Server whose recovery state has changed. Run then starts another in the same process.
var ErrRestart = errors.New("the node restarts for a recovery")

var recoveryMethods = guard.Methods{
	// The roles can be unavailable, and that error would make "tidemark recover" count the node as missing.
	recoverypb.Recovery_Step_FullMethodName: {
		Level: security.LevelAdmin, MaxRequestBytes: guard.LargeRequestBytes, MaxUserCallCount: guard.DirectoryCallCount,
		IgnoresRoles: true,
	},
}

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

// LoadRecoveryState reads the node's recovery state, and sets the cluster of its identity to the last successor.
func (server *Server) LoadRecoveryState() error {
	stored := *server.identity.Load()
	var seed directory.Seed
	if err := seed.UnmarshalVT(stored.Seed); err != nil {
		return fmt.Errorf("decode %s: %w", IdentityFileName, err)
	}
	owner := identity.Owner{ClusterID: stored.ClusterID, NodeID: stored.NodeID}
	state, err := recovery.ReadNodeState(osfs.New(), server.options.DataDirectory, owner, seed.Recoveries)
	server.recovery.mutex.Lock()
	defer server.recovery.mutex.Unlock()
	server.recovery.state, stored.OwnerClusterID, stored.ClusterID = state, owner.ClusterID, state.GetClusterID()
	server.identity.Store(&stored)
	return err
}

// GetRecoveryState returns the recovery state that the node last read or wrote.
func (server *Server) GetRecoveryState() recovery.NodeState {
	server.recovery.mutex.Lock()
	defer server.recovery.mutex.Unlock()
	return server.recovery.state
}

// SetRecoveryReady permits changes of state. frozenReport is nil unless the node is frozen.
func (server *Server) SetRecoveryReady(state recovery.NodeState, frozenReport *recovery.Report) {
	server.recovery.mutex.Lock()
	defer server.recovery.mutex.Unlock()
	server.recovery.state, server.recovery.frozenReport, server.recovery.isReady = state, frozenReport, true
}

// StoreRecoveries implements node.Config.StoreRecoveries. The identity file comes first, because the next process would not rewrite it.
func (server *Server) StoreRecoveries(history recovery.History) error {
	service, stored, dataDirectory := &server.recovery, *server.identity.Load(), server.options.DataDirectory
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if !service.isReady {
		return errors.New("the node is starting or restarting")
	}
	var seed directory.Seed
	err := seed.UnmarshalVT(stored.Seed)
	if err == nil && len(seed.Recoveries) > 0 {
		seed.Recoveries = history[:len(seed.Recoveries)]
		if stored.Seed, err = seed.MarshalVT(); err == nil {
			err = stored.write(dataDirectory)
		}
	}
	if err != nil {
		return fmt.Errorf("rewrite %s: %w", IdentityFileName, err)
	}
	server.identity.Store(&stored)
	service.state.History = history
	return service.state.Write(diskspace.WrapDataDirectory(osfs.New(), dataDirectory), dataDirectory)
}

func (service *recoveryService) Step(ctx context.Context, request *recovery.Request) (*recovery.Report, error) {
	server := service.server
	// A frozen node has no roles, so a caller that depends on one could not continue.
	const method = recoverypb.Recovery_Step_FullMethodName
	if failure := server.AdmitStartupCall(ctx, method, recoveryMethods[method].Level); failure != nil {
		return nil, failure
	}
	if err := cmp.Or(recovery.UnpackPlan(request), recovery.ValidateRequest(request)); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	// The sender makes the plan, so it must know all that the logs can contain. Refusing its survey too keeps it from freezing any node.
	senderVersion := request.MaxClusterVersion
	if err := cmp.Or(version.CheckSupport(version.BaselineClusterVersion, senderVersion),
		directory.CheckPinnedVersion(osfs.NewReadOnly(), server.options.DataDirectory, senderVersion)); err != nil {
		return nil, pb.NewInvalidError("run 'tidemark recover' with the command of release %s or later: %v", version.Release, err)
	}
	if len(request.BackupAttachment) > 0 {
		return backup.ReportRepository(ctx, objectstore.Open, server.options.BackupKeys, request), nil
	}
	report, err := service.handleRequest(request)
	if report == nil && err == nil {
		report, err = guard.CallOnLoop(ctx, server.Loop, func(done func(*recovery.Report, *pb.Error)) {
			if report, err := server.Node.MakeRecoveryReport(); err != nil {
				done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err))
			} else {
				done(report, nil)
			}
		})
	}
	if err != nil {
		return nil, err
	}
	for _, address := range slices.Concat(server.options.JoinAddresses, server.memberAddresses.listAddresses()) {
		report.Peers = append(report.Peers, &pb.NodeAddress{Address: address})
	}
	recovery.ShortenReport(report, request)
	return report, nil
}

// FreezeReplacedNode stops the replicas of a node that successorID has excluded, also across restarts. It blocks on I/O.
func (server *Server) FreezeReplacedNode(successorID uint64) {
	clusterID := uint64(server.GetRecoveryState().GetClusterID())
	server.Logger.Error("the backup repository shows that a recovery has replaced this node's cluster, so the node freezes; "+
		"empty its data directory, and join the successor", "cluster_id", clusterID, "successor_id", successorID)
	if _, err := server.recovery.handleRequest(&recovery.Request{ClusterId: clusterID, Freeze: true}); err != nil {
		server.Logger.Error("the node cannot freeze", "error", err)
	}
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
	defer server.options.Fail(ErrRestart)
	service.isReady = false
	dataDirectory := server.options.DataDirectory
	if err := next.Write(diskspace.WrapDataDirectory(osfs.New(), dataDirectory), dataDirectory); err != nil {
		return nil, fmt.Errorf("node %d cannot store its recovery state: %w", next.Owner.NodeID, err)
	}
	service.state = next
	server.Logger.Warn("restarting for 'tidemark recover'", "cluster_id", next.GetClusterID(), "is_frozen", next.FreezeToken != 0)
	return next.MakeReport(), nil
}
