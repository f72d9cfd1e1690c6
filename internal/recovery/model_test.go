package recovery

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

var seedCount = flag.Uint64("seeds", 3000, "the number of seeds of each model")

// TestPlansOfRandomClusters recovers each model cluster up to three times, from absent, restored and corrupt disks.
func TestPlansOfRandomClusters(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seedCount {
		cluster := newModelCluster(seed)
		for round, isRunning := 0, true; round < 3 && isRunning; round++ {
			var err error
			isRunning, err = cluster.runRecoveryRound(counts)
			require.NoError(t, err, "seed %d, round %d", seed, round)
		}
		counts["merges"] += cluster.mergeCount
	}
	t.Log(counts)
	for _, name := range []string{"plans", "refusals", "planned splits", "kept logs", "children of logged splits", "joint configurations", "lost writes", "merges",
		"lost majorities"} {
		require.NotZero(t, counts[name], name)
	}
}

// runRecoveryRound runs the cluster, damages it, and checks the plan. It reports whether the successor has every shard.
func (cluster *modelCluster) runRecoveryRound(counts map[string]int) (bool, error) {
	backups := map[identity.NodeID]modelDisk{}
	for range 100 + cluster.random.IntN(900) {
		if node := cluster.drawNode(); backups[node] == nil || cluster.random.IntN(50) == 0 {
			backups[node] = maps.Clone(cluster.disks[node])
		}
		cluster.runRandomStep()
	}
	for range cluster.random.IntN(6) {
		cluster.damageNode(cluster.drawNode(), backups)
	}
	var reports []*Report
	faultCount := modelNodeCount
	for node, disk := range cluster.disks {
		if reports = append(reports, disk.makeReport(node)); backups[node] != nil {
			faultCount--
		}
	}
	plan, err := MakePlan(reports, 2)
	if errors.Is(err, ErrNoQuorum) && faultCount > 2 {
		counts["refusals"]++
		return false, cluster.checkPlanWithLostShards(reports, counts)
	}
	if err != nil {
		return false, err
	}
	counts["plans"]++
	entries, err := cluster.selectEntries(plan, counts)
	if err := errors.Join(err, ValidateRequest(&Request{ClusterId: 1, Plan: plan})); err != nil {
		return false, err
	}
	if err := cluster.checkWrites(plan, entries, faultCount <= 2, counts); err != nil {
		return false, err
	}
	cluster.startSuccessor(plan, entries)
	return len(entries) == len(plan.Shards), nil
}

// checkPlanWithLostShards declares every missing node destroyed. No shard without a quorum may then have a source.
func (cluster *modelCluster) checkPlanWithLostShards(reports []*Report, counts map[string]int) error {
	var destroyedIDs []identity.NodeID
	for node := identity.NodeID(1); node <= modelNodeCount; node++ {
		if cluster.disks[node] == nil {
			destroyedIDs = append(destroyedIDs, node)
		}
	}
	plan, err := MakePlan(reports, 2, destroyedIDs...)
	if errors.Is(err, ErrNoQuorum) {
		return nil
	} else if err != nil {
		return err
	}
	counts["lost majorities"]++
	for _, planned := range plan.Shards {
		hasQuorum := planned.Shard.HasQuorum(func(id identity.ReplicaID) bool { return cluster.disks[id.GetNode()] != nil })
		if !hasQuorum && (planned.LastEntry != nil || isSystem(planned.Shard)) {
			return fmt.Errorf("shard %d continues without a quorum", planned.Shard.Id)
		}
	}
	entries, err := cluster.selectEntries(plan, counts)
	if err := errors.Join(err, ValidateRequest(&Request{ClusterId: 1, Plan: plan})); err != nil {
		return err
	}
	return cluster.checkWrites(plan, entries, false, counts)
}

// damageNode removes the node from backups, to mark it as faulty.
func (cluster *modelCluster) damageNode(node identity.NodeID, backups map[identity.NodeID]modelDisk) {
	switch disk, choice := cluster.disks[node], cluster.random.IntN(3); {
	case backups[node] == nil:
	case choice == 0:
		delete(cluster.disks, node)
	case choice == 1:
		cluster.disks[node] = backups[node]
	default:
		for _, id := range slices.Sorted(maps.Keys(disk)) {
			replica := disk[id]
			replica.isCorrupt = cluster.random.IntN(3) > 0
			disk[id] = replica
		}
	}
	delete(backups, node)
}

// selectEntries returns the entry at which plan continues each shard, and checks that the members can converge on it.
func (cluster *modelCluster) selectEntries(plan *Plan, counts map[string]int) (map[uint64]*modelEntry, error) {
	entries, children := map[uint64]*modelEntry{}, map[uint64]*modelEntry{}
	for _, planned := range plan.Shards { // A parent precedes its children.
		id := planned.Shard.Id
		if planned.LastEntry == nil {
			counts["shards without a usable replica"]++
			continue
		}
		selected := children[id]
		for _, keptID := range append(slices.Clone(planned.KeptReplicaIds), planned.KeptLogReplicaId) {
			node := identity.ReplicaID(keptID).GetNode()
			replica := cluster.disks[node][id]
			if end := replica.last.getAncestor(planned.UsableEntry.Index); end != nil && !replica.isCorrupt && end.term == planned.UsableEntry.Term {
				replica.last = end
				cluster.disks[node][id] = replica
			}
			switch {
			case !planned.Shard.FindReplica(node).IsVoter():
			case !replica.isCorrupt && replica.last.getPosition().Compare(planned.UsableEntry) == 0:
				selected = replica.last
			case replica.isCorrupt && selected != nil && replica.last.hasAncestor(selected) && replica.base.index <= selected.index:
				selected = replica.last
				counts["kept logs"]++
			}
		}
		if selected == nil || selected.getPosition().Compare(planned.LastEntry) != 0 {
			return nil, fmt.Errorf("no voter of shard %d can reach %v", id, planned.LastEntry)
		}
		if planned.Split != nil {
			selected = selected.appendCommand(selected.term, plan.StartTimestamp, &shardpb.Command{Kind: &shardpb.Command_Split{Split: planned.Split}})
			counts["planned splits"]++
		}
		for entry := selected; entry != nil; entry = entry.previous {
			if !cluster.willApply(planned, entry) {
				continue
			}
			for _, child := range entry.children {
				children[child.descriptor.Id] = child
				counts["children of logged splits"]++
			}
		}
		if err := cluster.checkKeptReplicas(planned, selected); err != nil {
			return nil, err
		}
		if entries[id] = selected; planned.Shard.Replicas[len(planned.Shard.Replicas)-1].Role == pb.ReplicaRole_REPLICA_ROLE_INCOMING {
			counts["joint configurations"]++
		}
	}
	return entries, nil
}

// willApply reports whether a member applies entry, which is in the selected log, after the recovery.
func (cluster *modelCluster) willApply(planned *recoverypb.ShardPlan, entry *modelEntry) bool {
	return entry.index > planned.UsableEntry.Index || slices.ContainsFunc(planned.KeptReplicaIds, func(id uint64) bool {
		replica := cluster.disks[identity.ReplicaID(id).GetNode()][planned.Shard.Id]
		return replica.commit.index < entry.index && replica.last.hasAncestor(entry)
	})
}

func (cluster *modelCluster) checkKeptReplicas(planned *recoverypb.ShardPlan, selected *modelEntry) error {
	if !proto.Equal(selected.descriptor, planned.Shard) {
		return fmt.Errorf("the log leads to %v, expected %v", selected.descriptor, planned.Shard)
	}
	for _, id := range planned.KeptReplicaIds {
		replica := cluster.disks[identity.ReplicaID(id).GetNode()][planned.Shard.Id]
		if !selected.hasAncestor(replica.commit) || replica.last.getPosition().Compare(planned.LastEntry) > 0 {
			return fmt.Errorf("replica %d of shard %d is kept, but contradicts the selected log", id, planned.Shard.Id)
		}
	}
	return nil
}

// checkWrites requires every acknowledged write to be kept. Beyond the fault model, it may be reported as given up instead.
func (cluster *modelCluster) checkWrites(plan *Plan, entries map[uint64]*modelEntry, isWithinFaultModel bool, counts map[string]int) error {
	isKept := map[modelWrite]bool{}
	for _, entry := range entries {
		for _, write := range listOwnWrites(entry) {
			isKept[write] = true
		}
	}
	for _, entry := range cluster.committed {
		for _, write := range listOwnWrites(entry) {
			purge := &pb.Purge{Id: "-" + formatWrite(write), CommitTimestamp: write.timestamp, Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey([]byte{write.key}))}}
			// No member can have the receipt of a later purge.
			mayHaveReceipt := !isSystem(entry.descriptor) && write.timestamp <= plan.StartTimestamp
			switch isGivenUp := (History{plan}).FindGivingUp(purge) != nil; {
			case !isKept[write] && isWithinFaultModel:
				return fmt.Errorf("write %v is lost", write)
			case mayHaveReceipt && isGivenUp == isKept[write]:
				return fmt.Errorf("write %v: kept %t, given up %t", write, isKept[write], isGivenUp)
			case !isKept[write]:
				counts["lost writes"]++
			}
		}
	}
	return nil
}

func (cluster *modelCluster) startSuccessor(plan *Plan, entries map[uint64]*modelEntry) {
	clear(cluster.committed)
	for _, disk := range cluster.disks {
		clear(disk)
	}
	for _, entry := range entries {
		cluster.installEverywhere(entry)
	}
	cluster.clock, cluster.nextShardID = max(cluster.clock, plan.StartTimestamp), plan.NextShardId
}
