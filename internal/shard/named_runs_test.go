package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// These are the values of named_runs in fieldRules.
const (
	targetNamedRuns = "{runs {id {sequence: 1} commit_timestamp: 5}} cluster_version: 5"
	sourceNamedRuns = "{runs {id {sequence: 2} commit_timestamp: 6}} cluster_version: 5"
	joinedNamedRuns = "{runs {id {sequence: 1} commit_timestamp: 5} runs {id {sequence: 2} commit_timestamp: 6}}"
)

func releaseNamedReceipt(state *State, sequence, commit, recovery uint64) {
	state.Receipts = []*shardpb.Receipt{{Id: &pb.RequestId{Sequence: sequence}, Name: "job", CommitTimestamp: commit, Cutoff: commit - 1}}
	state.recordNamedRuns(&shardpb.ReleaseReceipts{ThroughCommitTimestamp: commit, RecoveryTimestamp: recovery})
	state.Receipts = nil
}

func TestNamedRunsAreBoundedOnEachSideOfARecovery(t *testing.T) {
	const runCount = MaxNamedRunCount + 10
	state := &State{ClusterVersion: uint32(version.NamedRuns)}
	for sequence := uint64(1); sequence <= 2*runCount; sequence++ {
		releaseNamedReceipt(state, sequence, sequence, runCount*((sequence-1)/runCount))
	}
	for sequence := uint64(1); sequence <= 2*runCount; sequence++ {
		require.Equal(t, (sequence-1)%runCount >= 10, state.FindNamedRun(sequence) != nil, "sequence %d", sequence)
	}

	releaseNamedReceipt(state, 20, 1000, runCount)
	require.EqualValues(t, 999, state.FindNamedRun(20).Cutoff)
	state.expireNamedRuns(hlc.Timestamp(999).Add(namedRunLifetime))
	require.Len(t, state.NamedRuns.Runs, 1)
}

func TestNamedRunsNeedTheirGate(t *testing.T) {
	state := &State{ClusterVersion: uint32(version.NamedRuns) - 1}
	releaseNamedReceipt(state, 1, 10, 0)
	require.Nil(t, state.NamedRuns)
}
