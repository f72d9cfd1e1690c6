package replica

import (
	"errors"
	"slices"

	"github.com/wilvane/tidemark/internal/shard"
)

// finishJobs makes the loop see the results of jobs.
func finishJobs(jobs []applyJob) {
	for index := range jobs {
		jobs[index].replica.apply.finishApply(&jobs[index])
	}
}

// finishApply makes the loop see the result of job.
func (applier *applier) finishApply(job *applyJob) {
	replica := applier.replica
	defer replica.finishTask()
	defer applier.releaseEntries()
	applier.isRunning = false
	host := replica.host
	if replica.isClosed {
		if len(job.outcome.Children) > 0 {
			host.Listener.OnDescriptorApplied(replica, job.outcome.Children)
		}
		applier.cancelReservations()
		return
	}
	if errors.Is(job.err, shard.ErrSplitNeedsSpace) {
		applier.isRunning = true
		host.Loop.Schedule(checkpointRetryDelay, applier.resumeApply)
		return
	}
	if job.err != nil {
		host.Listener.OnStorageError(replica, job.err)
		return
	}
	previous := replica.state.Descriptor
	if replica.state = replica.machine.GetState(); job.hasRejoin || replica.state.Descriptor != previous {
		replica.appliedRejoinTimestamp = replica.state.Rejoins.GetTimestamp(replica.id)
	}
	if job.outcome.IsCheckpointed {
		replica.checkpoint.published = replica.state
	}
	host.stats.AppliedEntries += uint64(len(job.entries))
	if indexes := replica.descriptorChangeIndexes; len(indexes) > 0 && indexes[0] <= replica.state.AppliedIndex {
		replica.descriptorChangeIndexes = indexes[1:]
	}
	hasNewDescriptor := replica.state.Descriptor.Generation != previous.Generation
	if hasNewDescriptor {
		replica.adoptDescriptor(previous)
	}
	replica.observeRaft()
	replica.group.ReleaseCache(replica.GetReplicatedIndex())
	replica.group.ReleaseReplayedEntries(replica.state.AppliedIndex)
	if hasNewDescriptor {
		host.Listener.OnDescriptorApplied(replica, job.outcome.Children)
	}
	applier.cancelReservations()
	if !replica.rejoin.IsCurrent() {
		replica.rejoin.advanceRejoin()
	} else if job.hasRejoin && !replica.isClosed {
		replica.rejoin.storeChangedRecord() // An idle shard has no append to store it with.
	}
	replica.reportApply(job)
	replica.reads.releaseReads()
	if replica.isClosed {
		return
	}
	if !slices.Contains(replica.memberIDs[:], replica.id) && replica.state.Descriptor.FindReplica(host.Node).GetReplicaID() != replica.id {
		host.Listener.OnRemoved(replica)
		return
	}
	// A shard has no erasure watermark until it has published a GC threshold.
	if replica.checkpoint.published.GCThreshold == 0 && replica.state.GCThreshold != 0 {
		replica.RequestCheckpoint()
	}
	replica.checkpoint.startCheckpoint()
	applier.requestApplyIfUrgent()
}
