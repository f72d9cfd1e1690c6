package directory

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestOnlyAVoterOfEveryShardCountsAsAPeer(t *testing.T) {
	own, voter := &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(1, 1))}, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(2, 2))}
	learner := &pb.ReplicaDescriptor{Id: voter.Id, Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER}
	for name, test := range map[string]struct {
		shards    [][]*pb.ReplicaDescriptor
		peerState pb.NodeState
		expected  bool
	}{
		"voter of both shards":  {shards: [][]*pb.ReplicaDescriptor{{own, voter}, {own, voter}}, expected: true},
		"shard of the peer":     {shards: [][]*pb.ReplicaDescriptor{{own, voter}, {voter}}, expected: true},
		"peer without replicas": {shards: [][]*pb.ReplicaDescriptor{{own}, {own}}},
		"learner":               {shards: [][]*pb.ReplicaDescriptor{{own, learner}, {own, learner}}},
		"voter of one shard":    {shards: [][]*pb.ReplicaDescriptor{{own, voter}, {own}}},
		"destroyed voter":       {shards: [][]*pb.ReplicaDescriptor{{own, voter}}, peerState: pb.NodeState_NODE_STATE_DESTROYED},
	} {
		t.Run(name, func(t *testing.T) {
			cached := &directorypb.CacheFile{Records: []*directorypb.Record{{Node: &directorypb.NodeRecord{Id: 2, State: test.peerState}}}}
			for index, replicas := range test.shards {
				cached.Records = append(cached.Records, &directorypb.Record{Shard: &pb.ShardDescriptor{Id: uint64(index + 1), Replicas: replicas}})
			}
			disk := memfs.New(rand.New(rand.NewPCG(1, 1)))
			require.NoError(t, locateCacheFile(disk, "/").WriteMessage(cached))
			actual, err := HasPeers(disk, "/", 1, nil)
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
		})
	}
}
