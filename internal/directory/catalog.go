package directory

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// rowPrefix begins the keys of the records in the directory shard.
const rowPrefix = "fleet/"

type recordKind uint8

const (
	kindCluster recordKind = iota
	kindNode
	kindShard
	kindSetting
	kindCopysets
	kindFences
)

// recordKey identifies what a record describes.
type recordKey struct {
	kind recordKind
	id   uint64
	name string
}

func getRecordKey(record *directorypb.Record) recordKey {
	switch {
	case record.Node != nil:
		return recordKey{kind: kindNode, id: uint64(record.Node.Id)}
	case record.Shard != nil:
		return recordKey{kind: kindShard, id: record.Shard.Id}
	case record.Setting != nil:
		return recordKey{kind: kindSetting, name: record.Setting.Name}
	case record.Copysets != nil:
		return recordKey{kind: kindCopysets}
	case record.Fences != nil:
		return recordKey{kind: kindFences}
	default:
		return recordKey{kind: kindCluster}
	}
}

func (key recordKey) getRowKey() []byte {
	switch key.kind {
	case kindNode:
		return strconv.AppendUint([]byte(rowPrefix+"node/"), key.id, 10)
	case kindShard:
		return strconv.AppendUint([]byte(rowPrefix+"shard/"), key.id, 10)
	case kindSetting:
		return []byte(rowPrefix + "setting/" + key.name)
	case kindCopysets:
		return []byte(rowPrefix + "copysets")
	case kindFences:
		return []byte(rowPrefix + "fences")
	default:
		return []byte(rowPrefix + "cluster")
	}
}

// changeLog holds the latest value of each key, in the order of their sequence numbers.
// Reading the changes after a sequence costs nothing for the keys that did not change.
type changeLog[Key comparable, Value any] struct {
	latest  map[Key]*change[Value]
	changes []*change[Value]
}

type change[Value any] struct {
	sequence     uint64
	value        Value
	isSuperseded bool
}

// put reports whether key is new. sequence is at or above every earlier one.
func (log *changeLog[Key, Value]) put(key Key, sequence uint64, value Value) bool {
	if log.latest == nil {
		log.latest = map[Key]*change[Value]{}
	}
	previous := log.latest[key]
	if previous != nil {
		*previous = change[Value]{sequence: previous.sequence, isSuperseded: true}
	}
	log.latest[key] = &change[Value]{sequence: sequence, value: value}
	log.changes = append(log.changes, log.latest[key])
	if len(log.changes) > 2*len(log.latest) {
		log.changes = slices.DeleteFunc(log.changes, func(entry *change[Value]) bool { return entry.isSuperseded })
	}
	return previous == nil
}

func (log *changeLog[Key, Value]) get(key Key) (value Value) {
	if entry := log.latest[key]; entry != nil {
		return entry.value
	}
	return value
}

// getSequence returns the sequence of the latest value of a key that the log has.
func (log *changeLog[Key, Value]) getSequence(key Key) uint64 { return log.latest[key].sequence }

func (log *changeLog[Key, Value]) getLastSequence() uint64 {
	if len(log.changes) == 0 {
		return 0
	}
	return log.changes[len(log.changes)-1].sequence
}

// listFrom yields the latest values whose sequence is at or above firstSequence.
func (log *changeLog[Key, Value]) listFrom(firstSequence uint64) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		first, _ := slices.BinarySearchFunc(log.changes, firstSequence, func(entry *change[Value], sequence uint64) int {
			return cmp.Compare(entry.sequence, sequence)
		})
		for _, entry := range log.changes[first:] {
			if !entry.isSuperseded && !yield(entry.value) {
				return
			}
		}
	}
}

// catalog is a set of immutable records. No record is ever removed.
type catalog struct {
	records changeLog[recordKey, *directorypb.Record]
	// nodeIDs and shardIDs are sorted.
	nodeIDs  []identity.NodeID
	shardIDs []identity.ShardID
}

func newCatalog() *catalog { return new(catalog) }

func (catalog *catalog) put(record *directorypb.Record) {
	key := getRecordKey(record)
	if !catalog.records.put(key, record.Sequence, record) {
		return
	}
	switch key.kind {
	case kindNode:
		catalog.nodeIDs = insertSorted(catalog.nodeIDs, identity.NodeID(key.id))
	case kindShard:
		catalog.shardIDs = insertSorted(catalog.shardIDs, identity.ShardID(key.id))
	}
}

func insertSorted[T cmp.Ordered](values []T, value T) []T {
	index, _ := slices.BinarySearch(values, value)
	return slices.Insert(values, index, value)
}

func getNodeKey(node identity.NodeID) recordKey { return recordKey{kind: kindNode, id: uint64(node)} }

func getShardKey(shardID identity.ShardID) recordKey {
	return recordKey{kind: kindShard, id: uint64(shardID)}
}

func getSettingKey(name string) recordKey { return recordKey{kind: kindSetting, name: name} }

func (catalog *catalog) getCluster() *directorypb.ClusterRecord {
	return catalog.records.get(recordKey{kind: kindCluster}).GetCluster()
}

func (catalog *catalog) getNode(node identity.NodeID) *directorypb.NodeRecord {
	return catalog.records.get(getNodeKey(node)).GetNode()
}

func (catalog *catalog) getShard(shardID identity.ShardID) *pb.ShardDescriptor {
	return catalog.records.get(getShardKey(shardID)).GetShard()
}

// newMissingShardError describes a shard without a record. A split may be about to report it.
func (catalog *catalog) newMissingShardError(shardID identity.ShardID) *pb.Error {
	if uint64(shardID) < catalog.getCluster().GetNextShardId() {
		return newUnavailableError("shard %d is not known to the directory yet, or its split failed", shardID)
	}
	return newInvalidError("shard %d does not exist", shardID)
}

func (catalog *catalog) listNodes() []*directorypb.NodeRecord {
	nodes := make([]*directorypb.NodeRecord, len(catalog.nodeIDs))
	for index, node := range catalog.nodeIDs {
		nodes[index] = catalog.getNode(node)
	}
	return nodes
}

// countReplicas returns the number of descriptors that name each node.
func (catalog *catalog) countReplicas() map[identity.NodeID]int {
	counts := map[identity.NodeID]int{}
	for _, shardID := range catalog.shardIDs {
		for _, replica := range catalog.getShard(shardID).Replicas {
			counts[replica.GetNode()]++
		}
	}
	return counts
}

// makeFoundingRecords returns what a founder knows before the directory shard has a row.
func makeFoundingRecords(founding *Founding) []*directorypb.Record {
	descriptors := founding.GetDescriptors()
	records := []*directorypb.Record{{Cluster: &directorypb.ClusterRecord{
		Version: initialVersion, NextNodeId: uint32(len(founding.Founders)) + 1, NextShardId: descriptors[len(descriptors)-1].Id + 1,
	}}}
	for _, founder := range founding.Founders {
		records = append(records, &directorypb.Record{Node: &directorypb.NodeRecord{
			Id: founder.NodeId, Token: founder.Token, Address: founder.Address, Zone: founder.Zone, MaxVersion: initialVersion,
		}})
	}
	for _, descriptor := range descriptors {
		records = append(records, &directorypb.Record{Shard: descriptor})
	}
	return records
}
