package directory

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store"
)

// A move order, and the snapshot that follows it, can be delayed for any time, so the target is the
// fence. It refuses a new replica according to its own record, and the service stops waiting for its
// erasure only after it has reported that it knows of its removal.

// confirmationState is the result of a linearizable read of the node's record, once for each process. The
// cache file may be old, and a deposed service may still answer reports.
type confirmationState struct {
	confirmed *directorypb.NodeRecord
	// hasCurrentCatalog is set once the cache file has every record from before the process started.
	hasCurrentCatalog, isReading bool
	isRemoved                    atomic.Bool
	// isSaving is set while confirmCatalog writes the cache file, since saveStartTime.
	isSaving      bool
	saveStartTime time.Duration
}

// IsNodeRemoved reports whether this node knows that it was removed from the cluster. It may run on any goroutine.
func (directory *Directory) IsNodeRemoved() bool { return directory.confirmation.isRemoved.Load() }

func (directory *Directory) observeOwnRecord(record *directorypb.NodeRecord) {
	if catalog.IsRemoved(record) {
		directory.confirmation.isRemoved.Store(true)
	}
}

// ConfirmNodeRecord succeeds once IsNodeRemoved reflects any removal from before the process started.
func (directory *Directory) ConfirmNodeRecord(done func(*pb.Error)) {
	if directory.confirmation.confirmed != nil {
		done(nil)
		return
	}
	directory.readOwnRecord(done)
}

// readOwnRecord reads the node's record, and then makes one attempt to set hasCurrentCatalog.
func (directory *Directory) readOwnRecord(done func(*pb.Error)) {
	directory.confirmation.isReading = true
	request := &directorypb.ServiceRequest{ReadNodeId: uint32(directory.options.NodeID)}
	directory.callService(request, callTimeout, func(response *directorypb.ServiceResponse) {
		directory.confirmation.confirmed = cmp.Or(response.Node, directory.confirmation.confirmed)
		directory.observeOwnRecord(response.Node)
		if response.Error == nil {
			directory.confirmCatalog(response.RecordSequence)
		} else {
			directory.confirmation.isReading = false
		}
		done(response.Error)
	})
}

// confirmCatalog fetches and saves the records up to sequence. They prove the removals that the disk may have
// forgotten. The save comes first, because a voter of the directory shard is admitted by the cache alone.
func (directory *Directory) confirmCatalog(sequence uint64) {
	confirmation := &directory.confirmation
	directory.Sync(func(*pb.Error) {
		if !directory.hasSequence(sequence) {
			confirmation.isReading = false
			return
		}
		confirmation.isSaving, confirmation.saveStartTime = true, directory.options.Loop.GetMonotonicTime()
		directory.cacheFile.save(func(err error) {
			confirmation.isSaving = false
			confirmation.isReading, confirmation.hasCurrentCatalog = false, confirmation.hasCurrentCatalog || err == nil
		})
	})
}

// GetConfirmedDescriptor returns the catalog's descriptor of a shard, or nil until the catalog has every record from
// before the process started. The simulation's checks use it.
func (directory *Directory) GetConfirmedDescriptor(shardID identity.ShardID) *pb.ShardDescriptor {
	if !directory.confirmation.hasCurrentCatalog {
		return nil
	}
	return directory.catalog.GetShard(shardID)
}

// checkNewReplica reports why the node must not create the replica added.
func (directory *Directory) checkNewReplica(added store.NewReplica) error {
	node, confirmation := directory.options.NodeID, &directory.confirmation
	switch isLearner := added.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER; {
	case directory.IsNodeRemoved():
		return fmt.Errorf("node %d was removed from the cluster", node)
	case !isLearner && added.ShardID == identity.DirectoryShardID: // It holds no user rows, and the read below can need its vote.
		return nil
	case !isLearner && added.IsSkippedChild: // The parent's log would have created it without asking.
		return nil
	case isLearner && !catalog.IsActive(directory.GetNode(node)):
		return fmt.Errorf("node %d is being decommissioned", node)
	case confirmation.hasCurrentCatalog:
		return nil
	case !confirmation.isReading:
		directory.readOwnRecord(func(*pb.Error) {})
	}
	return errors.New("the node first confirms its state with the directory")
}

// cancelObsoleteMove removes a learner that its node would refuse from a shard that this node leads.
func (directory *Directory) cancelObsoleteMove(leader store.ReplicaInfo) {
	for _, member := range leader.Descriptor.Replicas {
		if member.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER && !catalog.IsActive(directory.GetNode(member.GetNode())) {
			directory.options.Store.CancelMove(leader.Descriptor.GetShardID())
		}
	}
}

// logNodeState logs the node's state if it differs from the last one, which is initially ACTIVE.
func (directory *Directory) logNodeState() {
	state := directory.GetNode(directory.options.NodeID).GetState()
	if state != directory.loggedState && state != pb.NodeState_NODE_STATE_ACTIVE {
		directory.options.Logger.Warn("this node is not active, and receives no replicas", "state", state.String())
	}
	directory.loggedState = state
}
