package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// FileName is that of a node's NodeState, in its data directory.
const FileName = "recovery"

// NodeState is one node's durable part of the protocol. It is immutable.
//
//	running ── freeze ──▶ frozen ── plan ──▶ pending ── files changed ──▶ running in the successor
//	   ▲───── unfreeze ─────┘
type NodeState struct {
	// Owner is the identity with which the data directory was created. Its files keep that.
	Owner   identity.Owner
	History History
	// These are described in recoverypb.NodeState.
	IsPlanPending bool
	FreezeToken   uint64
	Runs          []*recoverypb.Run
}

func locateFile(fileSystem env.FS, dataDirectory string) statefile.File {
	return statefile.File{FS: fileSystem, Path: filepath.Join(dataDirectory, FileName), Magic: "TMRC", Version: 1}
}

// ReadNodeState blocks on I/O. joinedHistory is that of the cluster when the node joined it.
func ReadNodeState(fileSystem env.FS, dataDirectory string, owner identity.Owner, joinedHistory History) (NodeState, error) {
	var stored recoverypb.NodeState
	err := locateFile(fileSystem, dataDirectory).ReadMessage(&stored)
	if errors.Is(err, fs.ErrNotExist) {
		return NodeState{Owner: owner, History: joinedHistory}, nil
	}
	if err != nil {
		return NodeState{}, fmt.Errorf("read the cluster's recoveries: %w", err)
	}
	return NodeState{owner, stored.Plans, stored.IsPlanPending, stored.FreezeToken, stored.Runs}, nil
}

// Write makes the state durable.
func (state NodeState) Write(fileSystem env.FS, dataDirectory string) error {
	stored := &recoverypb.NodeState{Plans: state.History, IsPlanPending: state.IsPlanPending, FreezeToken: state.FreezeToken, Runs: state.Runs}
	return locateFile(fileSystem, dataDirectory).WriteMessage(stored)
}

// GetClusterID returns the cluster that the node belongs to.
func (state NodeState) GetClusterID() identity.ClusterID {
	return state.History.GetClusterID(state.Owner.ClusterID)
}

// HandleRequest returns the state after request, whose plan is valid. If isChanged, the node must write it before it
// answers, and then restart. A freeze takes its token from random.
func (state NodeState) HandleRequest(request *Request, random uint64) (next NodeState, isChanged bool) {
	switch isFrozen := state.FreezeToken != 0; {
	case request.ClusterId == 0 || request.ClusterId != uint64(state.GetClusterID()):
		return state, false
	case request.Freeze && (!isFrozen || request.Run != nil && !containsRun(state.Runs, request.Run)):
		state.FreezeToken = cmp.Or(state.FreezeToken, random|1)
		if request.Run != nil {
			state.Runs = append(slices.Clip(state.Runs), request.Run)
		}
	case request.Unfreeze && isFrozen && request.Run.GetSuccessorId() == getLastRun(state.Runs).GetSuccessorId():
		state.FreezeToken, state.Runs = 0, nil
	case isFrozen && request.Plan.FindMember(state.Owner.NodeID).GetFreezeToken() == state.FreezeToken:
		state.History, state.IsPlanPending, state.FreezeToken, state.Runs = append(slices.Clip(state.History), request.Plan), true, 0, nil
	default:
		return state, false
	}
	return state, true
}

func containsRun(runs []*recoverypb.Run, run *recoverypb.Run) bool {
	return slices.ContainsFunc(runs, func(other *recoverypb.Run) bool { return other.SuccessorId == run.SuccessorId })
}

func getLastRun(runs []*recoverypb.Run) *recoverypb.Run {
	if len(runs) == 0 {
		return nil
	}
	return runs[len(runs)-1]
}

// MakeReport returns the report of a node that has not read its files.
func (state NodeState) MakeReport() *Report {
	return &Report{
		NodeId: uint32(state.Owner.NodeID), ClusterIds: append(state.History.ListPredecessorIDs(), uint64(state.GetClusterID())),
		FreezeToken: state.FreezeToken, Runs: state.Runs, IsStarting: true,
	}
}
