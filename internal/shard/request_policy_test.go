package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestNewestRequestPolicySurvivesASplitAndACheckpoint(t *testing.T) {
	older, newer := &shardpb.SettingVersion{Sequence: 9}, &shardpb.SettingVersion{Generation: 1, Sequence: 5}
	limits := &shardpb.PurgeLimits{Version: newer, MaxBytes: 100}
	state := &State{Descriptor: &pb.ShardDescriptor{Id: 2}}
	state.applyRequestPolicy(&shardpb.RequestPolicy{RolesVersion: newer}, 10)
	state.applyRequestPolicy(&shardpb.RequestPolicy{RolesVersion: older, Limits: limits}, 11)
	state.applyRequestPolicy(&shardpb.RequestPolicy{RolesVersion: newer, Limits: &shardpb.PurgeLimits{Version: older}}, 12)

	child, err := ReadCheckpointState(encodeMetadata(state.clipTo(keyspan.FromPrefix([]byte("a"))), new(resultTable)))
	require.NoError(t, err)
	expected := &shardpb.RequestPolicy{RolesVersion: newer, RolesTimestamp: 10, Limits: limits}
	require.True(t, proto.Equal(expected, child.RequestPolicy), child.RequestPolicy)
}
