package directory

import (
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// An operator's recovery of the directory shard can give up records that nodes have cached, and IDs that are in use.
// The records of each epoch of that shard are therefore a separate history: a node replaces its whole copy.
// A recovery of a data shard can give up a split, whose children then leave every catalog.

// These exceed the numbers of IDs that the entries given up by one recovery can have assigned.
const skippedNodeIDCount, skippedShardIDCount = 10_000, 1_000_000

// Node IDs are too short to hold an epoch, so it selects an offset below the prime nodeIDOffsetLimit.
// The offsets of epochs that differ by less than 9,900 are at least nodeIDOffsetStep apart.
const nodeIDOffsetStep, nodeIDOffsetLimit = 101, 1_000_003

// beginEpoch makes the first write after a recovery of the directory shard skip the IDs that may be in use.
func (transaction *transaction) beginEpoch(epoch identity.Epoch) {
	if transaction.getCluster().GetEpoch() < uint64(epoch) {
		cluster := transaction.editCluster()
		cluster.Epoch = uint64(epoch)
		// The epoch separates the IDs of two recoveries that did not know each other.
		cluster.NextNodeId += skippedNodeIDCount + uint32(epoch*nodeIDOffsetStep%nodeIDOffsetLimit)
		cluster.NextShardId = max(cluster.NextShardId+skippedShardIDCount, uint64(epoch)*skippedShardIDCount)
	}
}

// restoreRegistration stores node if a recovery has given up its record. Erasure and repair would ignore it.
func (service *service) restoreRegistration(node *directorypb.NodeRecord) {
	id, cluster := identity.NodeID(node.Id), service.catalog.getCluster()
	if cluster.GetEpoch() == 0 || id == 0 || service.catalog.getNode(id) != nil {
		return
	}
	service.writeErasure(func(transaction *transaction) {
		if transaction.getNode(id) == nil {
			transaction.put(&directorypb.Record{Node: node})
		}
		if node.Id >= transaction.getCluster().NextNodeId { // A recovery that this history does not know has assigned it.
			transaction.editCluster().NextNodeId = node.Id + skippedNodeIDCount
		}
	}, func(*directorypb.ServiceResponse) {})
}

// restorePeerRegistrations covers the nodes that stay down. Their records get an address from their first report.
func (service *service) restorePeerRegistrations(report *directorypb.Report) {
	for _, id := range slices.Concat(report.PeerIds, report.UnregisteredNodeIds) {
		if service.catalog.getNode(identity.NodeID(id)) == nil {
			service.restoreRegistration(&directorypb.NodeRecord{Id: id})
		}
	}
}

// beginReload starts to fetch the records of epoch.
func (reporter *reporter) beginReload(epoch uint64) {
	reporter.reload = &recordReload{epoch, newCatalog()}
	for _, node := range reporter.catalog.listNodes() {
		if !node.IsErased {
			reporter.unregisteredNodeIDs = append(reporter.unregisteredNodeIDs, node.Id)
		}
	}
}

// listUnregisteredNodes returns the nodes that may have rows by the records of an earlier epoch, and have no record in the latest.
func (reporter *reporter) listUnregisteredNodes() []uint32 {
	latest := reporter.catalog
	if reporter.reload != nil {
		latest = reporter.reload.catalog
	}
	reporter.unregisteredNodeIDs = slices.DeleteFunc(reporter.unregisteredNodeIDs, func(id uint32) bool {
		return latest.getNode(identity.NodeID(id)) != nil
	})
	return slices.Clone(reporter.unregisteredNodeIDs)
}

// GetEpoch returns the directory shard's epoch that the node's copy of the records belongs to.
func (directory *Directory) GetEpoch() identity.Epoch {
	return identity.Epoch(directory.catalog.getCluster().GetEpoch())
}

// recordReload collects the records of a new epoch. The previous ones stay in effect until it is complete.
type recordReload struct {
	epoch   uint64
	catalog *catalog
}

// getRecordPosition returns the epoch and the sequence after which the next feed continues.
func (reporter *reporter) getRecordPosition() (epoch, sequence uint64) {
	if reload := reporter.reload; reload != nil {
		return reload.epoch, reload.catalog.records.getLastSequence()
	}
	return uint64(reporter.GetEpoch()), reporter.sequence
}

// finishReload replaces the node's records, and reports each of them as changed.
func (reporter *reporter) finishReload() {
	reporter.catalog, reporter.reload = reporter.reload.catalog, nil
	reporter.sequence = reporter.catalog.records.getLastSequence()
	for _, name := range slices.Sorted(maps.Keys(reporter.watchers)) {
		if reporter.catalog.records.get(getSettingKey(name)) == nil {
			reporter.observeRecord(&directorypb.Record{Setting: &directorypb.Setting{Name: name}})
		}
	}
	for record := range reporter.catalog.records.listFrom(0) {
		reporter.observeRecord(record)
	}
	reporter.cacheFile.scheduleWrite(0)
}

// hasSequence reports whether the node has the records up to sequence, of the latest epoch that a service has named.
func (directory *Directory) hasSequence(sequence uint64) bool {
	return directory.sequence >= sequence && uint64(directory.GetEpoch()) >= directory.reporter.serviceEpoch
}

// isGivenUp reports whether a descriptor in the catalog shows that a recovery has given up the split that created descriptor.
func (catalog *catalog) isGivenUp(descriptor *pb.ShardDescriptor) bool {
	return catalog.recoveredShards.Find(descriptor.Start).GetShard().HasGivenUp(descriptor)
}

// removeIfGivenUp removes the local replica with descriptor if the route of its start key has given up its split.
func (reporter *reporter) removeIfGivenUp(descriptor *pb.ShardDescriptor) {
	if owner := reporter.options.Routes.Find(descriptor.Start).GetShard(); owner.HasGivenUp(descriptor) {
		reporter.options.Store.ObserveDescriptor(owner)
	}
}

// observeEpoch runs before the catalog stores descriptor.
func (catalog *catalog) observeEpoch(descriptor *pb.ShardDescriptor) {
	if id := descriptor.GetShardID(); descriptor.GetEpoch() != 0 && id != identity.DirectoryShardID {
		catalog.recoveredShards.Update(&pb.Route{Shard: descriptor})
		catalog.hasNewRecovery = catalog.hasNewRecovery || descriptor.GetEpoch() != catalog.getShard(id).GetEpoch()
		catalog.replacements = pb.AppendReplacements(catalog.replacements, descriptor.Lineage)
	}
}

// removeGivenUpShards follows each batch of records, and returns the shards that it has removed.
func (catalog *catalog) removeGivenUpShards() (removedIDs []identity.ShardID) {
	if catalog.hasNewRecovery {
		catalog.hasNewRecovery = false
		catalog.shardIDs = slices.DeleteFunc(catalog.shardIDs, func(id identity.ShardID) bool {
			if catalog.isGivenUp(catalog.getShard(id)) {
				removedIDs, catalog.givenUpShardIDs[id] = append(removedIDs, id), true
			}
			return catalog.givenUpShardIDs[id]
		})
	}
	return removedIDs
}
