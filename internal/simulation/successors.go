package simulation

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/store/diskspace"
)

const (
	// confirmationDelay separates the survey that the operator sees from the freezes, and each run of the command from the next.
	confirmationDelay = 500 * time.Millisecond
	// recoveryCallDelay bounds the duration of one call of the command.
	recoveryCallDelay = 20 * time.Millisecond
)

// successorState is the simulated operator's view of the recoveries.
type successorState struct {
	// plan is the last that a node has stored, or nil. Clients use only the nodes of its successor.
	plan *recovery.Plan
	// finishedID is the last successor whose recovery was finished.
	finishedID uint64
	// stopOperator ends the coroutine that repeats the command. It is nil before that starts.
	stopOperator func()
}

// readRecoveryState returns the state on the machine's disk.
func (machine *machine) readRecoveryState() (recovery.NodeState, error) {
	joined := recovery.History(machine.seed.GetRecoveries())
	owner := identity.Owner{ClusterID: joined.GetClusterID(identity.ClusterID(machine.cluster.founding.ClusterId)), NodeID: machine.id}
	return recovery.ReadNodeState(machine.disk, dataDirectory, owner, joined)
}

// storeRecoveries does what the server does.
func (machine *machine) storeRecoveries(history recovery.History) error {
	if joinedCount := len(machine.seed.GetRecoveries()); joinedCount > 0 {
		machine.seed = proto.CloneOf(machine.seed)
		machine.seed.Recoveries = history[:joinedCount]
	}
	machine.cluster.counts["recovery: trimmed plans"]++
	machine.recovery.History = history
	return machine.recovery.Write(diskspace.WrapDataDirectory(machine.disk, dataDirectory), dataDirectory)
}

// isInCluster reports whether the machine's last process belongs to the latest successor.
func (machine *machine) isInCluster() bool {
	return machine.recovery.History.GetLastPlan().GetSuccessorId() == machine.cluster.successor.plan.GetSuccessorId()
}

// followSuccessor makes the clients and the checks of the replicas use the cluster that plan has founded.
func (cluster *cluster) followSuccessor(plan *recovery.Plan) {
	if plan.GetSuccessorId() != cluster.successor.plan.GetSuccessorId() {
		clear(cluster.observed.descriptors)
		cluster.successor.plan, cluster.replication = plan, replicationModel{resetCount: cluster.replication.resetCount + 1}
	}
}

// handleRecoveryRequest does what the server does.
func (machine *machine) handleRecoveryRequest(request *recovery.Request) *recovery.Report {
	cluster := machine.cluster
	switch {
	case machine.isRestartingForRecovery:
		return machine.recovery.MakeReport()
	case machine.process == nil || machine.process.IsPaused() || machine.process == machine.failedProcess:
		return nil
	case len(request.BackupAttachment) > 0:
		return backup.ReportRepository(context.Background(), cluster.backupTuning.OpenStore, cluster.backupTuning.Keys, request)
	}
	next, isChanged := machine.recovery.HandleRequest(request, cluster.random.Uint64())
	if !isChanged && machine.node == nil {
		return machine.frozenReport
	}
	if !isChanged {
		if report, err := machine.node.MakeRecoveryReport(); err == nil {
			return report
		}
		return nil
	}
	err := next.Write(diskspace.WrapDataDirectory(machine.disk, dataDirectory), dataDirectory)
	if machine.process == nil { // A crash point has stopped it.
		return nil
	}
	machine.kill(drawDuration(cluster.random, time.Millisecond, recoveryCallDelay))
	if err != nil {
		return nil
	}
	machine.recovery, machine.isRestartingForRecovery = next, true
	if request.Plan != nil {
		machine.emptiedDisk = nil // The plan ends its recorded loss.
		cluster.followSuccessor(request.Plan)
	}
	return next.MakeReport()
}

// freezeReplacedNode does what the server does, outside the loop of process.
func (machine *machine) freezeReplacedNode(process *simenv.Process) {
	machine.cluster.world.Schedule(0, func() {
		if machine.process == process {
			machine.handleRecoveryRequest(&recovery.Request{ClusterId: uint64(machine.recovery.GetClusterID()), Freeze: true})
		}
	})
}

// newOperator returns an operator that reaches machines. It calls wait, which reports whether the run continues, before each call.
func (cluster *cluster) newOperator(machines []*machine, wait func(time.Duration) bool) *recovery.Operator {
	makeWait := func(delay time.Duration) func() error {
		return func() error {
			if !wait(delay) {
				return errors.New("the run has ended")
			}
			return nil
		}
	}
	operator := &recovery.Operator{
		WaitForRetry: makeWait(recoveryCallDelay), WaitForWriter: makeWait(backup.WriterPauseIntervalCount * cluster.backupTuning.LedgerInterval),
	}
	for _, machine := range machines {
		operator.Endpoints = append(operator.Endpoints, machine.getAddress())
	}
	var parts recovery.SharedParts
	operator.SendRequest = func(addresses []string, request *recovery.Request) []*recovery.Report {
		reports := make([]*recovery.Report, len(addresses))
		for offset, address := range addresses {
			if index := slices.Index(operator.Endpoints, address); index >= 0 && wait(drawDuration(cluster.random, time.Microsecond, recoveryCallDelay)) {
				reports[offset] = machines[index].callRecoveryService(&parts, request)
			}
		}
		return reports
	}
	return operator
}

// callRecoveryService shortens the messages as the command and a server do.
func (machine *machine) callRecoveryService(parts *recovery.SharedParts, request *recovery.Request) *recovery.Report {
	request = parts.AddKnownDigests(request)
	if err := recovery.UnpackPlan(request); err != nil {
		panic(err)
	}
	report := proto.CloneOf(machine.handleRecoveryRequest(request))
	if report != nil {
		recovery.ShortenReport(report, request)
		if err := parts.ShareParts(report); err != nil {
			panic(err)
		}
	}
	return report
}

// allowRecovery repeats `tidemark recover` until the run ends. It loses nothing once every machine is reachable,
// because no more than getMaxDamagedCount voters of a shard are then missing or rolled back.
func (cluster *cluster) allowRecovery() {
	if cluster.successor.stopOperator != nil {
		return
	}
	resume, stop := iter.Pull(func(wait func(time.Duration) bool) {
		for isRunning := true; isRunning; isRunning = wait(confirmationDelay) {
			cluster.runRecoverCommand(wait)
		}
	})
	cluster.successor.stopOperator = stop
	var runStep func()
	runStep = func() {
		if delay, isRunning := resume(); isRunning {
			cluster.world.Schedule(delay, runStep)
		}
	}
	runStep()
}

// runRecoverCommand runs the command once, or the steps of the runbook that follow it. During the faults, it may be killed at any call.
func (cluster *cluster) runRecoverCommand(wait func(time.Duration) bool) {
	isKilled := false
	operator := cluster.newOperator(cluster.machines, func(delay time.Duration) bool {
		isKilled = isKilled || cluster.isFaultPhase() && cluster.random.IntN(60) == 0
		return !isKilled && wait(delay)
	})
	survey, err := operator.SurveyCluster()
	switch {
	case err != nil || survey.Refusal != nil:
	case survey.HasResumed:
		cluster.counts["recoveries that a second run completed"]++
	case survey.IsFrozen() || cluster.needsRecovery(survey) && wait(confirmationDelay) && cluster.needsRecovery(survey):
		cluster.printEvent("ACTION recover without nodes %v", survey.ListMissingNodes())
		if _, err := operator.FoundSuccessor(survey, cluster.random.Uint64()|1); err == nil {
			cluster.counts["successors founded by tidemark recover"]++
		}
	default:
		cluster.followSuccessor(survey.Reports[0].Plan)
		cluster.finishRecovery()
	}
}

// needsRecovery reports what the command concludes from the status of the nodes of survey.
func (cluster *cluster) needsRecovery(survey *recovery.Survey) bool {
	return slices.ContainsFunc(cluster.listShards(), func(shard *shardReplicas) bool {
		view := recovery.ShardView{Descriptor: shard.descriptor, Replicas: map[identity.NodeID]*pb.ReplicaStatus{}, Plan: cluster.successor.plan}
		for _, machine := range cluster.listRunning() {
			if survey.Preview.FindMember(machine.id) == nil {
				continue
			}
			info, isFound := shard.infos[machine.id]
			if view.Replicas[machine.id] = nil; isFound {
				view.Replicas[machine.id] = info.MakeReport()
			}
			if info.IsLeader {
				return false
			}
			if info.HasLostData || !isFound && machine.node.Store.Repair.Loss.IsAffected(shard.descriptor.GetShardID()) {
				view.DataLossNodeIDs = append(view.DataLossNodeIDs, uint32(machine.id))
			}
		}
		return view.NeedsRecovery() || !shard.descriptor.HasQuorum(func(id identity.ReplicaID) bool { return survey.Preview.FindMember(id.GetNode()) != nil })
	})
}

// finishRecovery wipes the disks that are not in the successor, and makes one attempt to run `tidemark recover finish`.
func (cluster *cluster) finishRecovery() {
	plan := cluster.successor.plan
	if plan == nil {
		return
	}
	for _, machine := range cluster.machines {
		state, err := machine.readRecoveryState()
		mayFollow := state.FreezeToken != 0 && state.FreezeToken == plan.FindMember(machine.id).GetFreezeToken()
		if err != nil || mayFollow {
			return
		}
		if machine.id != 0 && uint64(state.GetClusterID()) != plan.SuccessorId {
			machine.kill(restartDelay)
			machine.replaceDisk()
		}
	}
	if cluster.successor.finishedID == plan.SuccessorId {
		return
	}
	for _, machine := range cluster.machines {
		machine.backup = nil
	}
	cluster.runOnAnyNode(func(gateway *node.Node) {
		gateway.Directory.FinishRecovery(nil, func(failure *pb.Error) {
			if failure == nil {
				cluster.successor.finishedID = plan.SuccessorId
			}
		})
	})
}
