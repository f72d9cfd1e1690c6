// Package catalog indexes the directory's records in memory, by key and by sequence. The service has a Catalog of
// the committed records, and each node's agent has a copy. No type is safe for concurrent use.
package catalog

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/tidwall/btree"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/version"
)

// Catalog is a set of immutable records. Only those of merged shards are removed.
type Catalog struct {
	// records omits the settings, which may be ahead of it.
	records, settings ChangeLog[Key, *directorypb.Record]
	// nodeIDs is sorted.
	nodeIDs       []identity.NodeID
	shards        btree.Map[identity.ShardID, *pb.ShardDescriptor]
	shardsByStart *btree.BTreeG[shardStart]
	// ownShards has the descriptors that name ownNode.
	ownNode   identity.NodeID
	ownShards btree.Map[identity.ShardID, *pb.ShardDescriptor]
	// ListedShardCount counts the descriptors that ListShards and ListOwnShards have yielded.
	ListedShardCount uint64
	// replicaCounts has no zero values.
	replicaCounts map[identity.NodeID]int
	// shardCounts is indexed by the number of voters.
	shardCounts map[int]int
}

// New returns an empty Catalog.
func New() *Catalog { return NewForNode(0) }

// NewForNode returns an empty Catalog that indexes the shards of node for ListOwnShards.
func NewForNode(node identity.NodeID) *Catalog {
	return &Catalog{
		ownNode: node, replicaCounts: map[identity.NodeID]int{}, shardCounts: map[int]int{},
		shardsByStart: btree.NewBTreeGOptions(shardStart.isBefore, btree.Options{NoLocks: true}),
	}
}

// Put adds record, or replaces the one with its key. Settings, and the other records, come in sequence order.
// It returns the shards that record has replaced, and so removed.
func (catalog *Catalog) Put(record *directorypb.Record) (removedIDs []identity.ShardID) {
	key := GetKey(record)
	if record.Shard != nil {
		removedIDs = catalog.removeReplacedShards(record.Shard)
		catalog.unindexShard(catalog.Get(key).GetShard())
		catalog.indexShard(record.Shard)
	}
	if catalog.getLog(key).Put(key, record.Sequence, record) && key.kind == kindNode {
		index, _ := slices.BinarySearch(catalog.nodeIDs, identity.NodeID(key.id))
		catalog.nodeIDs = slices.Insert(catalog.nodeIDs, index, identity.NodeID(key.id))
	}
	return removedIDs
}

func (catalog *Catalog) getLog(key Key) *ChangeLog[Key, *directorypb.Record] {
	if key.kind == kindSetting {
		return &catalog.settings
	}
	return &catalog.records
}

// Get returns the record with key, or nil.
func (catalog *Catalog) Get(key Key) *directorypb.Record { return catalog.getLog(key).Get(key) }

// GetLastSequence returns the highest sequence of a record other than a setting, or zero.
func (catalog *Catalog) GetLastSequence() uint64 { return catalog.records.GetLastSequence() }

// SnapshotRecords takes constant time. Its result yields all records in sequence order, on any goroutine.
func (catalog *Catalog) SnapshotRecords() iter.Seq[*directorypb.Record] {
	return mergeRecords(catalog.records.TakeSnapshot().ListFrom(0), catalog.settings.TakeSnapshot().ListFrom(0))
}

// SnapshotRecordsAfter is ListRecordsAfter for any goroutine.
func (catalog *Catalog) SnapshotRecordsAfter(sequence uint64) iter.Seq[*directorypb.Record] {
	return catalog.records.TakeSnapshot().ListFrom(sequence + 1)
}

// mergeRecords joins two lists in sequence order. settings is the short one.
func mergeRecords(records, settings iter.Seq[*directorypb.Record]) iter.Seq[*directorypb.Record] {
	return func(yield func(*directorypb.Record) bool) {
		remaining := slices.Collect(settings)
		yieldSettings := func(endSequence uint64) bool {
			for ; len(remaining) > 0 && remaining[0].Sequence < endSequence; remaining = remaining[1:] {
				if !yield(remaining[0]) {
					return false
				}
			}
			return true
		}
		for record := range records {
			if !yieldSettings(record.Sequence) || !yield(record) {
				return
			}
		}
		yieldSettings(math.MaxUint64)
	}
}

// ListRecordsAfter yields the records other than settings with a sequence above sequence, in order.
func (catalog *Catalog) ListRecordsAfter(sequence uint64) iter.Seq[*directorypb.Record] {
	return catalog.records.ListFrom(sequence + 1)
}

// GetNodeIDs returns the sorted IDs of all nodes. The result is read-only, and valid until the next Put.
func (catalog *Catalog) GetNodeIDs() []identity.NodeID { return catalog.nodeIDs }

// GetCluster returns the cluster record, or nil.
func (catalog *Catalog) GetCluster() *directorypb.ClusterRecord {
	return catalog.records.Get(Key{kind: kindCluster}).GetCluster()
}

// GetNode returns the record of node, or nil.
func (catalog *Catalog) GetNode(node identity.NodeID) *directorypb.NodeRecord {
	return catalog.records.Get(GetNodeKey(node)).GetNode()
}

// NewMissingShardError describes a shard without a record. A split may be about to report it.
func (catalog *Catalog) NewMissingShardError(shardID identity.ShardID) *pb.Error {
	if shardID.GetSerialNumber() < catalog.GetCluster().GetNextShardId() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d is not known to the directory yet, or its split failed, or it was merged", shardID)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "shard %d does not exist", shardID)
}

// ListNodes returns the records of all nodes in ID order, removed ones included.
func (catalog *Catalog) ListNodes() []*directorypb.NodeRecord {
	nodes := make([]*directorypb.NodeRecord, len(catalog.nodeIDs))
	for index, node := range catalog.nodeIDs {
		nodes[index] = catalog.GetNode(node)
	}
	return nodes
}

// CountReplicas returns the number of descriptors that name each node.
func (catalog *Catalog) CountReplicas() map[identity.NodeID]int {
	return maps.Clone(catalog.replicaCounts)
}

// ListReplicaNodes returns the registered nodes that any descriptor names, in ID order.
func (catalog *Catalog) ListReplicaNodes() []identity.NodeID {
	return slices.DeleteFunc(slices.Clone(catalog.nodeIDs), func(node identity.NodeID) bool { return catalog.replicaCounts[node] == 0 })
}

// GetMaxVoterCount returns the highest number of voters of a shard, or zero.
func (catalog *Catalog) GetMaxVoterCount() (maxCount int) {
	for voterCount, shardCount := range catalog.shardCounts {
		if shardCount > 0 {
			maxCount = max(maxCount, voterCount)
		}
	}
	return maxCount
}

// IsRecoveryUnfinished reports whether the cluster record counts fewer finished recoveries than recoveries has.
func (catalog *Catalog) IsRecoveryUnfinished(recoveries recovery.History) bool {
	return int(catalog.GetCluster().GetFinishedRecoveryCount()) < len(recoveries)
}

// BackupSetting names the setting with the cluster's backup repository.
const BackupSetting = "backup"

// DescribeRecords adds the next IDs, the nodes that are not removed and all descriptors to report.
func (catalog *Catalog) DescribeRecords(report *recovery.Report) {
	attachment := catalog.Get(GetSettingKey(BackupSetting))
	report.BackupAttachment, report.BackupSequence = attachment.GetSetting().GetValue(), attachment.GetSequence()
	report.ClusterVersion = max(catalog.GetCluster().GetVersion(), version.BaselineClusterVersion)
	if roles := catalog.Get(GetSettingKey(security.RolesSetting)); roles != nil {
		report.Roles = &recoverypb.SettingCopy{Value: roles.Setting.GetValue(), Sequence: roles.Sequence}
	}
	report.NextNodeId, report.NextShardId = catalog.GetCluster().GetNextNodeId(), catalog.GetCluster().GetNextShardId()
	for _, node := range catalog.ListNodes() {
		if !IsRemoved(node) {
			report.Peers = append(report.Peers, &pb.NodeAddress{NodeId: node.Id, Address: node.Address})
		}
	}
	report.Routes = slices.AppendSeq(report.Routes, catalog.ListShards())
}
