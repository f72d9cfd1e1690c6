package directory

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// A node's record may be older than its binary, so it cannot prove that the node supports a version. Each node first pins the
// version on its own disk, which keeps older binaries from starting there. The service raises the cluster version only if the
// nodes that have done so are all of its members.

// FinalizeVersion raises the cluster version, which cannot be lowered again. It changes nothing unless every node answers and
// supports target. rolesCheck is nil or a result of NewRolesCheck, here and in the other operations.
func (directory *Directory) FinalizeVersion(target uint32, rolesCheck *Change, done func(*pb.Error)) {
	directory.requestFinalization(&directorypb.ServiceRequest{FinalizeVersion: target, Change: rolesCheck}, done)
}

// AnnounceVersion follows FinalizeVersion. It calls done once each node that answers has saved the cluster version, and so
// refuses no gated call, even after a restart. The others receive the version with their next report.
func (directory *Directory) AnnounceVersion(done func()) {
	var nodeIDs []uint32
	for _, node := range directory.listExpectedNodes() {
		nodeIDs = append(nodeIDs, uint32(node))
	}
	if len(nodeIDs) == 0 {
		done()
		return
	}
	makeRequest := func() *directorypb.AgentRequest { return &directorypb.AgentRequest{SaveRecords: true} }
	directory.callAgents(nodeIDs, makeRequest, func(*pb.Error) { done() })
}

func (directory *Directory) saveCurrentRecords(done func(*pb.Error)) {
	directory.SyncRecords(func(failure *pb.Error) {
		directory.cacheFile.save(func(error) { done(failure) }) // A failed write is logged and repeated.
	})
}

// requestFinalization repeats request for as long as the service lacks only pins. It has then checked the caller's roles.
func (directory *Directory) requestFinalization(request *directorypb.ServiceRequest, done func(*pb.Error)) {
	directory.changeRecords(request, func(failure *pb.Error) {
		if failure.GetCode() != pb.ErrorCode_ERROR_CODE_CONFLICT {
			done(failure)
			return
		}
		directory.pinAllNodes(request.FinalizeVersion, len(request.PinnedNodeIds) > 0, func(nodeIDs []uint32, failure *pb.Error) {
			if failure != nil {
				done(failure)
				return
			}
			next := &directorypb.ServiceRequest{FinalizeVersion: request.FinalizeVersion, Change: request.Change, PinnedNodeIds: nodeIDs}
			directory.requestFinalization(next, done)
		})
	})
}

// pinAllNodes pins target on each current member, after all of them have confirmed that they support it.
// hasPins is set if a node has joined since an earlier call.
func (directory *Directory) pinAllNodes(target uint32, hasPins bool, done func(nodeIDs []uint32, failure *pb.Error)) {
	var nodeIDs []uint32
	finish := func(failure *pb.Error) {
		switch {
		case failure == nil:
			done(nodeIDs, nil)
		case hasPins:
			done(nil, newFinalizationError("the cluster version is unchanged, but some nodes can no longer return to an older release; "+
				"finalize again: %s", failure.Message))
		default:
			done(nil, newFinalizationError("nothing was changed: %s", failure.Message))
		}
	}
	pinNodes := func(failure *pb.Error) {
		if failure != nil {
			finish(failure)
			return
		}
		hasPins = true
		directory.callAgents(nodeIDs, func() *directorypb.AgentRequest { return &directorypb.AgentRequest{PinVersion: target} }, finish)
	}
	directory.SyncRecords(func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		for _, node := range directory.listExpectedNodes() {
			nodeIDs = append(nodeIDs, uint32(node))
		}
		directory.callAgents(nodeIDs, func() *directorypb.AgentRequest { return &directorypb.AgentRequest{CheckVersion: target} }, pinNodes)
	})
}

// callAgents waits for each of nodeIDs, which is not empty, and reports the failure of the first in that order.
func (directory *Directory) callAgents(nodeIDs []uint32, makeRequest func() *directorypb.AgentRequest, done func(*pb.Error)) {
	failures, pendingCount := make([]*pb.Error, len(nodeIDs)), len(nodeIDs)
	for index, nodeID := range nodeIDs {
		node := identity.NodeID(nodeID)
		directory.callAgentByAnyPath(node, makeRequest(), callTimeout, func(response *directorypb.AgentResponse) {
			if response.Error != nil {
				failures[index] = newFinalizationError("node %d at %s: %s", node, directory.GetAddress(node), response.Error.Message)
			}
			pendingCount--
			if pendingCount == 0 {
				done(cmp.Or(failures...))
			}
		})
	}
}

func newFinalizationError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, format, arguments...)
}

// handleVersionRequest answers a request with check_version or pin_version.
func (directory *Directory) handleVersionRequest(request *directorypb.AgentRequest, done func(*pb.Error)) {
	if err := version.CheckSupport(max(request.CheckVersion, request.PinVersion), directory.options.Tuning.MaxVersion); err != nil {
		done(newFinalizationError("%v", err))
		return
	}
	directory.versionFile.pinVersion(request.PinVersion, func(err error) {
		if err != nil {
			done(newFinalizationError("write the file %s: %v", VersionFileName, err))
		} else {
			done(nil)
		}
	})
}

// restorePin pins the cluster version on a disk from before the finalization, or one with a damaged file.
func (directory *Directory) restorePin() {
	if directory.versionFile.isWriting {
		return
	}
	storedVersion, _ := directory.findStoredVersion() // Until an older cluster is raised, its node can return to an earlier release.
	directory.versionFile.pinVersion(storedVersion, func(err error) {
		if err != nil {
			directory.options.Logger.Warn("cannot pin the cluster version", "error", err)
		}
	})
}
