package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/server/admin/statuspb"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// newDescriptor gives node i+1 the role roles[i]: Voter, Learner, Incoming or Outgoing.
func newDescriptor(id uint64, start, end, roles string) *pb.ShardDescriptor {
	descriptor := &pb.ShardDescriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: 1}
	for index, role := range roles {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{
			Id:   uint64(identity.MakeReplicaID(1, identity.NodeID(index+1))),
			Role: map[rune]pb.ReplicaRole{'V': 0, 'L': 1, 'I': 2, 'O': 3}[role],
		})
	}
	return descriptor
}

// newNodes gives node i+1 the state states[i]: Leader, Follower, Unverified, Damaged, Behind, a Stale leader,
// a follower with a full disk (X) or a Hung one, or - for no answer.
func newNodes(descriptor *pb.ShardDescriptor, states string) (nodes []*pb.NodeStatus) {
	for index, state := range states {
		node := &pb.NodeStatus{NodeId: uint32(index + 1)}
		replica := &pb.ReplicaStatus{Route: &pb.Route{Shard: descriptor, Term: 7}, IsLeader: state == 'L' || state == 'S',
			IsVerified: state != 'U' && state != 'D', HasLostData: state == 'D'}
		if state == 'S' {
			replica.Route.Term = 6
		}
		if state == 'B' {
			replica.LagNanoseconds = 2e9
		}
		replica.DiskFault = map[rune]string{'X': "disk full", 'H': "disk stalled"}[state]
		if state != '-' {
			node.Replicas = []*pb.ReplicaStatus{replica}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// summarizeCluster summarizes one poll that nodes have answered.
func summarizeCluster(nodes []*pb.NodeStatus, knownRoutes []*pb.Route, plan *recovery.Plan, includeHealthyShards bool) *pb.ClusterStatus {
	sample := newClusterSample(routing.NewCache(), plan)
	sample.routes.UpdateAll(knownRoutes)
	for _, node := range nodes {
		sample.addReport(&statuspb.Report{Status: proto.CloneOf(node)})
	}
	return sample.summarize(includeHealthyShards)
}

func TestShardAvailability(t *testing.T) {
	for _, test := range []struct {
		roles, states              string
		isAvailable, needsRecovery bool
		toleratedCount             uint32
		explanation                string
	}{
		{"VVVVV", "LFFFF", true, false, 2, ""},
		{"VVVVV", "LFF-F", true, false, 1, "missing on node 4"},
		{"VVVVV", "LBFFF", true, false, 2, "lagging on node 2"},
		{"VVVVV", "LFU-F", true, false, 0, "missing on node 4; not yet verified on node 3"},
		{"VVVVV", "LFFX-", true, false, 0, "missing on node 5; disk full on node 4"},
		{"VVVVV", "LHFFF", true, false, 1, "disk stalled on node 2"},
		{"VVVVV", "LFHX-", false, false, 0, "too few voters have a working disk; missing on node 5; disk full on node 4; disk stalled on node 3"},
		{"VVVVV", "LUUX-", true, false, 0, "disk full on node 4"},
		{"VVVVV", "LF---", false, false, 0, "no quorum: 2 of 5 voters answer; missing on nodes 3, 4, 5"},
		{"VVVVV", "SFFFF", false, false, 0, "no leader yet"},
		{"VVVVV", "UUUUU", false, false, 0, "no leader yet"},
		{"VVVVV", "UUFF-", false, true, 0, "tidemark recover"},
		{"VVVVV", "DDUUU", false, false, 0, "no leader yet; data lost on nodes 1, 2"},
		{"VVVVV", "DDDFF", false, true, 0, "may be gone, and an election needs 'tidemark recover'; data lost on nodes 1, 2, 3"},
		{"VVVVV", "UU---", false, false, 0, "no quorum"},
		{"VVVVVL", "LFFFF-", true, false, 2, ""},
		{"VVVVOI", "LFFF-F", true, false, 1, "missing on node 5"},
		{"VVVVOI", "LF--F-", false, false, 0, "no quorum"},
		{"VVV", "LFF--", true, false, 1, ""},
		{"V", "L", true, false, 0, ""},
	} {
		nodes := newNodes(newDescriptor(2, "", "", test.roles), test.states)
		cluster := summarizeCluster(addDirectory(nodes, test.roles, test.states), nil, nil, true)
		require.Len(t, cluster.Shards, 1)
		shard := cluster.Shards[0]
		require.Equal(t, []any{test.isAvailable, test.needsRecovery, test.toleratedCount, test.explanation == ""},
			[]any{cluster.IsAvailable, shard.NeedsRecovery, cluster.ToleratedFailureCount, shard.Explanation == ""}, "%+v", test)
		require.Contains(t, shard.Explanation, test.explanation)
	}
}

func TestKeysWithoutAnsweringReplicasAreUnavailable(t *testing.T) {
	knownRoutes := []*pb.Route{{Shard: newDescriptor(3, "g", "p", "VVVVV")}}
	cluster := summarizeCluster(newNodes(newDescriptor(2, "", "g", "VVVVV"), "LFFFF"), knownRoutes, nil, false)
	require.False(t, cluster.IsAvailable)
	require.False(t, cluster.Directory.IsAvailable)
	require.Equal(t, []uint32{3, 2}, []uint32{cluster.ShardCount, cluster.UnavailableShardCount})
	require.Contains(t, cluster.Shards[0].Explanation, "0 of 5 voters answer")
	require.Equal(t, `["p", unbounded)`, cluster.Shards[1].Route.Shard.GetKeySpan().String())
}

func TestShardWhoseLeaderRefusesPutsIsListed(t *testing.T) {
	nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "LSFFF")
	nodes[1].Replicas[0].PutRefusal = "outdated"
	require.Empty(t, summarizeCluster(nodes, nil, nil, false).Shards)
	nodes[0].Replicas[0].PutRefusal = "full"
	cluster := summarizeCluster(nodes, nil, nil, false)
	require.Equal(t, []uint32{1, 0}, []uint32{cluster.PutRefusingShardCount, cluster.UnderReplicatedShardCount})
	require.Equal(t, "full", cluster.Shards[0].PutRefusal)
}

func TestLayoutsThatTolerateFewerFailuresAreNamed(t *testing.T) {
	for zones, expected := range map[string]string{
		",,,,":                     "^$",
		"a,a,b,b,c":                "^$",
		"a,b,a,b,a":                `^zone "a" holds the majority of 1 shard[^|]*$`,
		",,":                       "^$",
		"eu/a,eu/a,eu/b,eu/b,eu/c": "^$",
		"eu/a,eu/b,eu/c,us/a,us/b": `^zone "eu" holds the majority of 1 shard[^|]*$`,
		"eu/a,eu/a,eu/a,eu/b,eu/c": `^zone "eu/a" holds the majority of 1 shard[^|]*$`,
		"machine=a,machine=a,machine=a,machine=b,": `^zone "machine=a" holds the majority of 1 shard[^|]*machines$`,
	} {
		names := strings.Split(zones, ",")
		nodes := newNodes(newDescriptor(2, "", "", "VVVVV"[:len(names)]), "LFFFF"[:len(names)])
		for index, name := range names {
			nodes[index].Zone = name
		}
		require.Regexp(t, expected, strings.Join(summarizeCluster(nodes, nil, nil, false).Warnings, "|"))
	}
}

func TestNodesOnOneUnlabelledMachineAreNamed(t *testing.T) {
	nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "LFFFF")
	for index, bootID := range []uint64{7, 0, 9, 7, 0} {
		nodes[index].MachineBootId = bootID
	}
	require.Regexp(t, `^nodes \[1 4\] run on one machine[^|]*--machine$`, strings.Join(summarizeCluster(nodes, nil, nil, false).Warnings, "|"))
}

func TestVoterCountsBelowTheReplicationFactorAreNamed(t *testing.T) {
	routes := []*pb.Route{{Shard: newDescriptor(2, "", "m", "VVVVOI")}, {Shard: newDescriptor(3, "m", "", "VVVL")}}
	replicationFactor, warnings := summarizeVoterCounts(4, routes)
	require.EqualValues(t, 5, replicationFactor)
	require.Regexp(t, `^the cluster has 4 nodes, so each shard has fewer than 5 replicas.*\|.*1 shard with 3 of 5 voters[^|]*$`,
		strings.Join(warnings, "|"))
}

func TestVerdictCountsAShardOfReceipts(t *testing.T) {
	for states, expected := range map[string]pb.Verdict{"LFF--": pb.VerdictAvailable, "FF---": pb.VerdictDegraded} {
		nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "LFFFF")
		receiptShard := newDescriptor(uint64(identity.DirectoryShardID.MakeChildID(3)), "m", "", "VVVVV")
		for _, others := range [][]*pb.NodeStatus{newNodes(newDescriptor(1, "", "m", "VVVVV"), "LFFFF"), newNodes(receiptShard, states)} {
			for index, other := range others {
				nodes[index].Replicas = append(nodes[index].Replicas, other.Replicas...)
			}
		}
		cluster := summarizeCluster(nodes, nil, nil, false)
		actual, _ := cluster.GetVerdict()
		require.Equal(t, expected, actual)
		require.Equal(t, expected == pb.VerdictAvailable, cluster.IsFullyAvailable())
		require.Equal(t, expected == pb.VerdictAvailable, cluster.UnderReplicatedShardCount == 1)
	}
}

func TestShardIsAvailableIfAQuorumFollowsALeaderThatDoesNotAnswer(t *testing.T) {
	for followerCount, expected := range map[int]bool{1: false, 2: true, 4: true} {
		nodes := newNodes(newDescriptor(2, "", "", "VVVVV"), "-FFFF")
		nodes[0].Error = "peer is unreachable"
		for _, follower := range nodes[1 : 1+followerCount] {
			follower.Replicas[0].Route.LeaderNodeId = 1
		}
		addUnreachableLeaders(nodes)
		require.Equal(t, expected, summarizeCluster(nodes, nil, nil, false).IsAvailable, "%d followers", followerCount)
	}
}
