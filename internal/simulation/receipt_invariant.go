package simulation

import (
	"bytes"
	"path"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/table"
)

// observeFirstReport records when the directory has answered a process on the machine's current disk. Until
// then a restored disk is a copy outside the cluster, of which no node can know.
func (cluster *cluster) observeFirstReport(observed *machine) {
	disk, directory := observed.disk, observed.node.Directory
	var handleAnswer func(*pb.Error)
	handleAnswer = func(failure *pb.Error) {
		if failure != nil {
			directory.Sync(handleAnswer)
		} else {
			cluster.observed.isReportedDisk[disk] = true
		}
	}
	if observed.isRolledBack {
		directory.Sync(handleAnswer)
	}
}

// checkReceipts asks a node for the state of every purge. No file of any machine, running or not, may hold a
// version that a purge in the state erased has removed.
func (cluster *cluster) checkReceipts() {
	var highest hlc.Timestamp
	disks := map[*memfs.FS]bool{}
	for _, machine := range cluster.machines {
		if disks[machine.disk] = !machine.isRolledBack || cluster.observed.isReportedDisk[machine.disk]; machine.node != nil {
			highest = max(highest, machine.node.Directory.GetWatermarks().Base)
		}
	}
	purges := slices.DeleteFunc(slices.Clone(cluster.history.acknowledged), func(write *checker.Write) bool {
		return write.Cutoff == 0 || hlc.Timestamp(write.Commit) > max(highest, cluster.observed.erasedThrough)
	})
	if len(purges) == 0 {
		return
	}
	checkProgress := func(progress *receipt.Progress, failure *pb.Error) {
		if failure != nil {
			return
		}
		isErased := cluster.history.listErasedValues(purges, progress)
		cluster.counts["checked: values of erased receipts"] += uint64(len(isErased))
		for _, machine := range cluster.machines {
			if disks[machine.disk] {
				cluster.searchFiles(machine, isErased, progress.Now)
			}
		}
	}
	cluster.callAnyNode(func(gateway *node.Node) { gateway.Purges.Receipts.GetProgress(checkProgress) }, func(*pb.Error) {})
}

// convertToPurge returns what the receipt of an acknowledged write covers.
func convertToPurge(write *checker.Write) *pb.Purge {
	purge := &pb.Purge{CommitTimestamp: write.Commit, Cutoff: write.Cutoff}
	for _, span := range write.RangeDeletes {
		purge.Spans = append(purge.Spans, pb.NewSpan(keyspan.Span{Start: []byte(span.Start), End: []byte(span.End)}))
	}
	for _, mutation := range write.Mutations {
		if mutation.IsDelete {
			purge.Keys = append(purge.Keys, []byte(mutation.Key))
		}
	}
	slices.SortFunc(purge.Keys, bytes.Compare)
	return purge
}

// listErasedValues returns the values that those of purges remove whose receipts progress calls erased.
func (history *history) listErasedValues(purges []*checker.Write, progress *receipt.Progress) map[checker.ValueHash]bool {
	isErased := map[checker.ValueHash]bool{}
	var erasedPurges []*checker.Write
	for _, purged := range purges {
		receipt := convertToPurge(purged)
		if progress.DescribeErasure(receipt); receipt.State != pb.PurgeState_PURGE_STATE_ERASED {
			continue
		}
		erasedPurges = append(erasedPurges, purged)
		for _, write := range history.acknowledged {
			for _, mutation := range write.Mutations {
				containsKey := func(span *pb.Span) bool { return span.GetKeySpan().ContainsKey([]byte(mutation.Key)) }
				isInSpans := write.Commit <= purged.Cutoff && slices.ContainsFunc(receipt.Spans, containsKey)
				isDeleted := slices.Contains(purged.Mutations, checker.Mutation{Key: mutation.Key, IsDelete: true})
				if !mutation.IsDelete && (isInSpans || write.Commit < purged.Commit && isDeleted) {
					isErased[mutation.Value] = true
				}
			}
		}
	}
	history.applyLoadsToDeadValues(isErased, erasedPurges)
	return isErased
}

// checkSnapshotWatermarks checks that a node accounts for the rows of a snapshot from when it accepts the transfer.
func (cluster *cluster) checkSnapshotWatermarks(receiver *store.Store) {
	transfers := receiver.Snapshots.ListTransfers()
	if len(transfers) == 0 {
		return
	}
	marks := receiver.Watermarks.GetWatermarks()
	for _, incoming := range transfers {
		state, limit := incoming.State, incoming.State.GCThreshold
		if cluster.counts["checked: watermarks of snapshots"]++; incoming.OfferedBytes > 0 {
			limit = incoming.ErasedThrough
		}
		if actual := marks.GetLowestIn(state.Descriptor.GetKeySpan()); actual > limit {
			cluster.reportFailure("erasure: a node has watermark %d, but has accepted a snapshot of shard %d with garbage above %d",
				actual, state.Descriptor.Id, limit)
		}
	}
}

// checkInstalledTables searches the tables that a snapshot has just given a shard for the values that are dead at their own watermark.
func (cluster *cluster) checkInstalledTables(receiver *machine, id identity.ShardID) {
	for _, installed := range receiver.node.Store.AppendReplicas(nil) {
		if installed.GetShardID() != id {
			continue
		}
		tree := installed.GetMachine().GetTree()
		watermark, numbers := tree.GetErasedThrough(), tree.ListTableNumbers()
		isDead := cluster.history.listDeadValues(uint64(watermark))
		for _, name := range receiver.disk.ListFiles() {
			if number, isTable := table.ParseFileName(path.Base(name)); isTable && slices.Contains(numbers, uint64(number)) {
				cluster.counts["checked: tables of snapshots"]++
				cluster.searchFile(receiver, name, isDead, watermark)
			}
		}
	}
}

// prepareLateRestore copies a random disk. The returned function, which is called once later purges are
// erased, runs its node on that copy for a random time, and then stops it for a while.
func (cluster *cluster) prepareLateRestore() (restore func()) {
	target := drawElement(cluster.random, cluster.machines...)
	backup := target.copyDisk()
	return func() {
		if cluster.failure != nil || len(cluster.damaged) >= cluster.getMaxDamagedCount() {
			return
		}
		cluster.printEvent("node %d returns to a copy of its disk from before the erasure", target.id)
		cluster.counts["disks restored after an erasure"]++
		target.kill(time.Millisecond)
		target.disk, target.isRolledBack, cluster.damaged[target.id] = backup, true, true
		stopsAtReport := cluster.random.IntN(2) == 0
		cluster.runUntil(func() bool { return stopsAtReport && cluster.observed.isReportedDisk[backup] },
			drawDuration(cluster.random, 2*time.Millisecond, 2*time.Second))
		downtime := drawElement(cluster.random, time.Second, 6*time.Second)
		target.kill(downtime)
		cluster.runFor(downtime)
		cluster.requireProgress(cluster.findProblem)
		cluster.requireProgress(cluster.findUnerasedDisk)
	}
}
