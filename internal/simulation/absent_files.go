package simulation

import (
	"errors"
	"slices"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/store/volume"
)

func (cluster *cluster) drawVolumes() []string {
	return drawElement(cluster.random, []string{"tables"}, []string{"log"}, []string{"tables", "log"})
}

// emptyVolumes removes the files in the given directories of the node, except those whose names contain keptName, if that is not empty.
func emptyVolumes(disk *memfs.FS, volumes []string, keptName string) {
	for _, name := range disk.ListFiles() {
		isInVolume := slices.ContainsFunc(volumes, func(volume string) bool { return strings.HasPrefix(name, dataDirectory+"/"+volume+"/") })
		if isInVolume && (keptName == "" || !strings.Contains(name, keptName)) {
			replaceFile(disk, name, nil)
		}
	}
}

// injectUnmountedVolume makes one start find empty directories. That damages no disk.
func injectUnmountedVolume(target *machine, duration time.Duration) {
	target.unmountedVolumes = target.cluster.drawVolumes()
	target.stopRandomly(duration)
}

// checkStartWithoutVolumes requires that the node refuses to start and changes nothing. Its next start has the volumes.
func (machine *machine) checkStartWithoutVolumes(config node.Config) {
	disk := machine.copyDisk()
	emptyVolumes(disk, machine.unmountedVolumes, "")
	expectedNames := disk.ListFiles()
	config.FS = disk
	if _, err := node.Start(config); !errors.Is(err, volume.ErrMissingVolume) || !slices.Equal(expectedNames, disk.ListFiles()) {
		machine.cluster.reportFailure("node %d took its unmounted volumes %v for empty ones: its start returned %v", machine.id, machine.unmountedVolumes, err)
	}
	machine.cluster.counts["starts refused for an unmounted volume"]++
	machine.unmountedVolumes = nil
	machine.kill(time.Millisecond)
}

// injectEmptyVolume replaces volumes with empty ones that have the owner file, as the runbook describes.
func injectEmptyVolume(target *machine, _ time.Duration) {
	if target = target.cluster.drawDamageTarget(target); target != nil {
		emptyVolumes(target.stopForDamage(), target.cluster.drawVolumes(), "OWNER-")
		target.emptiedDisk = target.disk
	}
}

// checkLossRecord requires that a node which has started with a replaced volume knows of its loss.
func (machine *machine) checkLossRecord() {
	if machine.disk == machine.emptiedDisk && !slices.Contains(machine.disk.ListFiles(), dataDirectory+"/data-loss") {
		machine.cluster.reportFailure("node %d has started with an emptied volume, and recorded no loss", machine.id)
	}
}

// loseManifest restarts the machine with a corrupt manifest, so that it forgets its replicas and their removals.
func (machine *machine) loseManifest() {
	machine.recordedDescriptors = nil
	for _, peer := range machine.cluster.listRunning() {
		machine.recordedDescriptors = append(machine.recordedDescriptors, peer.node.Directory.GetConfirmedDescriptor(identity.DirectoryShardID+1))
	}
	machine.kill(time.Millisecond)
	machine.disk, machine.isCorrupt, machine.isRolledBack = machine.copyDisk(), true, true
	replaceFile(machine.disk, dataDirectory+"/tables/MANIFEST", []byte("corrupt"))
}

// injectForgottenRemoval moves target's replica of the first data shard away while another voter is cut off. Target then
// loses its manifest, and becomes the only node that the stale voter reaches. checkRemovedReplica judges the result.
func injectForgottenRemoval(target *machine, _ time.Duration) {
	const shardID, pollInterval = identity.DirectoryShardID + 1, 20 * time.Millisecond
	cluster, gateway := target.cluster, target.node
	descriptor := gateway.Directory.GetRoute(shardID).GetShard()
	removedID := descriptor.FindReplica(target.id).GetReplicaID()
	spareIndex := slices.IndexFunc(cluster.machines, func(spare *machine) bool { return spare.id != 0 && descriptor.FindReplica(spare.id) == nil })
	if removedID == 0 || spareIndex < 0 {
		return
	}
	stale := cluster.findMachine(drawElement(cluster.random, descriptor.Replicas...).GetNode())
	if stale == nil || stale == target {
		return
	}
	cluster.blockLinks(cluster.loadDuration, func(from, to *machine) bool { return from == stale || to == stale })
	request := &pb.MoveReplicaRequest{ShardId: uint64(shardID), FromNodeId: uint32(target.id), ToNodeId: uint32(cluster.machines[spareIndex].id)}
	gateway.Loop.Post(func() { gateway.Directory.MoveReplica(request, func(*pb.Error) {}) })

	var rebuiltDisk *memfs.FS
	var poll func()
	poll = func() {
		switch {
		case rebuiltDisk == nil && target.node != gateway, rebuiltDisk != nil && target.disk != rebuiltDisk:
			return
		case rebuiltDisk == nil && gateway.Directory.GetRoute(shardID).Shard.FindReplica(target.id) == nil:
			if cluster.drawDamageTarget(target) != target {
				return
			}
			cluster.printEvent("node %d forgets that it removed its replica of shard %d", target.id, shardID)
			cluster.counts["removals forgotten"]++
			target.loseManifest()
			rebuiltDisk = target.disk
			cluster.world.SetBlocked(stale.id, target.id, false)
			cluster.world.SetBlocked(target.id, stale.id, false)
		case rebuiltDisk != nil && target.node != nil:
			target.checkRemovedReplica(shardID, removedID)
		}
		cluster.scheduleDamage(pollInterval, poll)
	}
	poll()
}

// checkRemovedReplica fails if the machine runs removedID again. The directory records a removal only after the shard has
// committed it. A node whose confirmed catalog still lists removedID is in the state of a voter that lost its manifest before
// its removal, so it may hold the replica, but only as an unverified one that has lost data. If any node had the
// record before the manifest was lost, the machine's own catalog is no excuse.
func (machine *machine) checkRemovedReplica(shardID identity.ShardID, removedID identity.ReplicaID) {
	for _, running := range machine.node.Store.AppendReplicas(nil) {
		if running.GetShardID() != shardID || running.GetID() != removedID {
			continue
		}
		status := running.GetStatus()
		isListed := machine.node.Directory.GetConfirmedDescriptor(shardID).FindReplica(machine.id).GetReplicaID() == removedID
		wasRecorded := slices.ContainsFunc(machine.recordedDescriptors, func(recorded *pb.ShardDescriptor) bool {
			return removedID.GetSequence() < recorded.GetNextReplicaSequence() && recorded.FindReplica(machine.id).GetReplicaID() != removedID
		})
		if wasRecorded || !isListed || !status.HasLostData || status.IsVerified || status.IsIntact || status.IsLeader {
			machine.cluster.reportFailure("node %d has its removed replica %d of shard %d again", machine.id, removedID, shardID)
		}
		machine.cluster.counts["checked: replicas whose removal the directory lacked"]++
	}
}
