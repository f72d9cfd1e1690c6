package recovery

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

var modelAddresses = []string{"1", "2", "3", "4", "5"}

// protocolModel has five nodes, whose files never change.
type protocolModel struct {
	random *rand.Rand
	disks  map[identity.NodeID]modelDisk
	states map[string]NodeState
}

func newProtocolModel(seed uint64) *protocolModel {
	cluster := newModelCluster(seed)
	model := &protocolModel{cluster.random, cluster.disks, map[string]NodeState{}}
	for index, address := range modelAddresses {
		model.states[address] = NodeState{Owner: identity.Owner{ClusterID: 1, NodeID: identity.NodeID(index + 1)}}
	}
	return model
}

func (model *protocolModel) handleRequest(address string, request *Request) *Report {
	state, isChanged := model.states[address].HandleRequest(request, model.random.Uint64())
	model.states[address] = state
	report := state.MakeReport()
	if isChanged {
		return report
	}
	report.IsStarting, report.Address, report.Plan = false, address, state.History.GetLastPlan()
	report.Logs = model.disks[state.Owner.NodeID].makeReport(state.Owner.NodeID).Logs
	for _, peer := range modelAddresses {
		report.Peers = append(report.Peers, &pb.NodeAddress{Address: peer})
	}
	return report
}

// newOperator calls isDelivered before each message.
func (model *protocolModel) newOperator(isDelivered func(address string) bool) *Operator {
	return &Operator{Endpoints: modelAddresses, WaitForRetry: func() error { return nil }, SendRequest: func(addresses []string, request *Request) []*Report {
		reports := make([]*Report, len(addresses))
		for _, index := range model.random.Perm(len(addresses)) {
			if isDelivered(addresses[index]) {
				reports[index] = model.handleRequest(addresses[index], request)
			}
		}
		return reports
	}}
}

// runCommand recovers the first cluster, and completes any recovery that has begun.
func (model *protocolModel) runCommand(isDelivered func(address string) bool) error {
	operator := model.newOperator(isDelivered)
	survey, err := operator.SurveyCluster()
	switch {
	case err != nil:
		return err
	case survey.Refusal != nil:
		return survey.Refusal
	case survey.IsFrozen() || survey.Reports[0].Plan == nil:
		_, err = operator.FoundSuccessor(survey, model.random.Uint64())
	}
	return err
}

// runConcurrently interleaves the messages of three commands. Each misses the nodes that drawUnreachable returns, and may crash.
func (model *protocolModel) runConcurrently(drawUnreachable func() []string) {
	var commands []func() (struct{}, bool)
	for range 3 {
		unreachable, messageCount := drawUnreachable(), model.random.IntN(40)
		resume, _ := iter.Pull(func(yield func(struct{}) bool) {
			_ = model.runCommand(func(address string) bool { // The test checks the nodes.
				messageCount--
				return yield(struct{}{}) && messageCount >= 0 && !slices.Contains(unreachable, address)
			})
		})
		commands = append(commands, resume)
	}
	for len(commands) > 0 {
		index := model.random.IntN(len(commands))
		if _, isRunning := commands[index](); !isRunning {
			commands = slices.Delete(commands, index, index+1)
		}
	}
}

// countLargestSuccessor returns the number of nodes that run in one successor.
func (model *protocolModel) countLargestSuccessor() (largestCount int) {
	counts := map[identity.ClusterID]int{}
	for _, state := range model.states {
		if len(state.History) > 0 && state.FreezeToken == 0 {
			counts[state.GetClusterID()]++
			largestCount = max(largestCount, counts[state.GetClusterID()])
		}
	}
	return largestCount
}

func deliverAlways(string) bool { return true }

func TestRepeatedCommandCompletesInterruptedAndConcurrentRuns(t *testing.T) {
	for seed := range *seedCount {
		model := newProtocolModel(seed)
		model.runConcurrently(func() []string { return nil })
		require.NoError(t, model.runCommand(deliverAlways), "seed %d", seed)
		require.Equal(t, 5, model.countLargestSuccessor(), "seed %d", seed)
	}
}

func TestConcurrentRunsThatReachDifferentNodesLeaveOneQuorum(t *testing.T) {
	for seed := range *seedCount {
		model := newProtocolModel(seed)
		model.runConcurrently(func() []string { return []string{fmt.Sprint(model.random.IntN(7)), fmt.Sprint(model.random.IntN(7))} })
		require.NoError(t, model.runCommand(deliverAlways), "seed %d", seed)
		require.GreaterOrEqual(t, model.countLargestSuccessor(), 3, "seed %d", seed)
	}
}

func TestCancelUnfreezesOnlyUntilANodeHasThePlan(t *testing.T) {
	model := newProtocolModel(1)
	operator := model.newOperator(deliverAlways)
	freezeAndPlan := func() *Plan {
		reports, err := operator.collectReports(modelAddresses, &Request{ClusterId: 1, Freeze: true})
		require.NoError(t, err)
		plan, err := MakePlan(reports, 2)
		require.NoError(t, err)
		return plan
	}
	stalePlan := freezeAndPlan()
	nodeCount, err := operator.CancelRecovery(isNeverDestroyed)
	require.NoError(t, err)
	require.Equal(t, 5, nodeCount)

	plan := freezeAndPlan()
	require.EqualValues(t, 1, model.handleRequest("1", &Request{ClusterId: 1, Plan: stalePlan}).GetClusterID(), "the node has run since its report")
	require.EqualValues(t, 2, model.handleRequest("1", &Request{ClusterId: 1, Plan: plan}).GetClusterID())
	_, err = operator.CancelRecovery(isNeverDestroyed)
	require.ErrorContains(t, err, "can only be completed")
}
