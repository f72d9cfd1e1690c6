// Package directorypb holds the directory's stored records and peer messages.
package directorypb

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// FindFounder returns the founder with token, or nil.
func (founding *Founding) FindFounder(token string) *Founder {
	for _, founder := range founding.GetFounders() {
		if founder.Token == token {
			return founder
		}
	}
	return nil
}

// GetClusterVersion returns the highest version that all founders support. founding may be nil.
func (founding *Founding) GetClusterVersion() uint32 {
	var lowest uint32
	for index, founder := range founding.GetFounders() {
		if index == 0 || founder.MaxVersion < lowest {
			lowest = founder.MaxVersion
		}
	}
	return max(lowest, version.FirstClusterVersion)
}

// GetDescriptors returns the directory shard, then the data shards in key order. Each has a voter
// on every founder. Empty and repeated split keys are ignored.
func (founding *Founding) GetDescriptors() []*pb.ShardDescriptor {
	descriptors := []*pb.ShardDescriptor{founding.newDescriptor(identity.DirectoryShardID, nil, nil)}
	starts := NormalizeSplitKeys(founding.SplitKeys)
	starts = slices.Insert(starts, 0, nil)
	for index, start := range starts {
		var end []byte
		if index+1 < len(starts) {
			end = starts[index+1]
		}
		descriptors = append(descriptors, founding.newDescriptor(identity.DirectoryShardID+1+identity.ShardID(index), start, end))
	}
	return descriptors
}

// MakeSeed returns where the directory shard began. A founder that has lost its copy of the records
// and its replica of that shard has no other way to find it.
func (founding *Founding) MakeSeed() *Seed {
	seed := &Seed{Route: &pb.Route{Shard: founding.newDescriptor(identity.DirectoryShardID, nil, nil)}}
	for _, founder := range founding.Founders {
		seed.Addresses = append(seed.Addresses, &pb.NodeAddress{NodeId: founder.NodeId, Address: founder.Address})
	}
	return seed
}

func (founding *Founding) newDescriptor(id identity.ShardID, start, end []byte) *pb.ShardDescriptor {
	descriptor := &pb.ShardDescriptor{Id: uint64(id), Start: start, End: end, Generation: 1, NextReplicaSequence: 1}
	for _, founder := range founding.Founders {
		replicaID := identity.MakeReplicaID(descriptor.NextReplicaSequence, identity.NodeID(founder.NodeId))
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(replicaID)})
		descriptor.NextReplicaSequence++
	}
	return descriptor
}

// NormalizeSplitKeys returns a sorted copy of keys without empty or repeated keys.
func NormalizeSplitKeys(keys [][]byte) [][]byte {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return len(key) == 0 })
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
