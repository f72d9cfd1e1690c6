package service

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// transaction collects the records of one write, over the committed ones.
type transaction struct {
	catalog *catalog.Catalog
	// records are mutable until finish.
	records      map[catalog.Key]*directorypb.Record
	lastSequence uint64
	byteCount    int
	// deletedKeys name rows that the catalog lacks.
	deletedKeys []catalog.Key
}

// beginTransaction numbers records from the clock, so that sequences still increase after a
// forced recovery has lost the newest rows.
func (service *Service) beginTransaction() *transaction {
	return &transaction{
		catalog: service.catalog, records: map[catalog.Key]*directorypb.Record{},
		lastSequence: max(service.catalog.GetLastSequence(), uint64(service.options.Clock.GetPhysicalTime()),
			service.options.Recoveries.GetLastPlan().GetStartTimestamp()),
	}
}

func (transaction *transaction) get(key catalog.Key) *directorypb.Record {
	if record := transaction.records[key]; record != nil {
		return record
	}
	return transaction.catalog.Get(key)
}

func (transaction *transaction) put(record *directorypb.Record) {
	transaction.lastSequence++
	record.Sequence = transaction.lastSequence
	transaction.records[catalog.GetKey(record)] = record
	transaction.byteCount += record.SizeVT()
}

func (transaction *transaction) getCluster() *directorypb.ClusterRecord {
	return transaction.get(catalog.GetClusterKey()).GetCluster()
}

func (transaction *transaction) getNode(node identity.NodeID) *directorypb.NodeRecord {
	return transaction.get(catalog.GetNodeKey(node)).GetNode()
}

// listNodes returns the nodes in ID order.
func (transaction *transaction) listNodes() []*directorypb.NodeRecord {
	ids := slices.Clone(transaction.catalog.GetNodeIDs())
	for _, record := range transaction.records {
		if record.Node != nil {
			ids = append(ids, identity.NodeID(record.Node.Id))
		}
	}
	slices.Sort(ids)
	var nodes []*directorypb.NodeRecord
	for _, id := range slices.Compact(ids) {
		nodes = append(nodes, transaction.getNode(id))
	}
	return nodes
}

// editCluster returns a copy of the cluster record, which the transaction will write.
func (transaction *transaction) editCluster() *directorypb.ClusterRecord {
	cluster := proto.CloneOf(transaction.getCluster())
	transaction.put(&directorypb.Record{Cluster: cluster})
	return cluster
}

// editNode returns a copy of an existing node's record, which the transaction will write.
func (transaction *transaction) editNode(id identity.NodeID) *directorypb.NodeRecord {
	node := proto.CloneOf(transaction.getNode(id))
	transaction.put(&directorypb.Record{Node: node})
	return node
}

// finish returns the records in sequence order. They include the cluster record.
func (transaction *transaction) finish() []*directorypb.Record {
	transaction.deleteReplacedShards()
	transaction.editCluster()
	return slices.SortedFunc(maps.Values(transaction.records), func(left, right *directorypb.Record) int {
		return cmp.Compare(left.Sequence, right.Sequence)
	})
}

func (transaction *transaction) putDescriptor(descriptor *pb.ShardDescriptor) {
	if transaction.get(catalog.GetShardKey(descriptor.GetShardID())).GetShard().GetGeneration() >= descriptor.Generation ||
		transaction.catalog.IsReplaced(descriptor) {
		return
	}
	transaction.put(&directorypb.Record{Shard: descriptor})
	if number := descriptor.GetShardID().GetSerialNumber(); transaction.getCluster().NextShardId <= number {
		transaction.editCluster().NextShardId = number + 1
	}
}

func (transaction *transaction) setSetting(request *directorypb.SetSettingRequest, maxBytes int) *pb.Error {
	setting := request.Setting
	if len(setting.GetValue()) > maxBytes {
		return newInvalidError("setting %q has %d bytes, above the limit of %d", setting.Name, len(setting.Value), maxBytes)
	}
	old := transaction.get(catalog.GetSettingKey(setting.GetName()))
	switch {
	case bytes.Equal(old.GetSetting().GetValue(), setting.GetValue()):
	case old.GetSequence() != request.ExpectedSequence:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "setting %q changed concurrently", setting.GetName())
	default:
		transaction.put(&directorypb.Record{Setting: setting})
	}
	return nil
}
