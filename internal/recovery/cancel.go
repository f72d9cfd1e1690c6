package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// CancelRecovery lets the frozen nodes run again in their cluster, and returns their number. It refuses if a node may have stored
// their plan: an unfrozen node cannot accept that plan, so neither the cluster nor its successor might have a quorum again.
func (operator *Operator) CancelRecovery(isDestroyed func(identity.NodeID) bool) (nodeCount int, _ error) {
	reports, _, err := operator.discoverNodes()
	if err != nil {
		return 0, err
	}
	hasFrozenNode := map[uint64]bool{}
	for _, report := range reports {
		if report.FreezeToken == 0 {
			continue
		}
		if err := checkNoStoredPlan(report, reports, isDestroyed); err != nil {
			return 0, err
		}
		hasFrozenNode[report.GetClusterID()] = true
	}
	// A plan is delivered in the same order, so a run's first member decides between the two. A run that the reports lack makes
	// its members refuse.
	slices.SortFunc(reports, func(left, right *Report) int { return cmp.Compare(left.NodeId, right.NodeId) })
	for _, report := range reports {
		if !hasFrozenNode[report.GetClusterID()] {
			continue
		}
		request := &Request{ClusterId: report.GetClusterID(), Unfreeze: true, Run: getLastRun(report.Runs)}
		switch answer := operator.SendRequest([]string{report.Address}, request)[0]; {
		case answer == nil:
			return nodeCount, fmt.Errorf("node %d at %s no longer answers", report.NodeId, report.Address)
		case answer.GetClusterID() != report.GetClusterID() || answer.FreezeToken != 0:
			return nodeCount, newInterferenceError(answer)
		case report.FreezeToken != 0:
			nodeCount++
		}
	}
	return nodeCount, nil
}

// checkNoStoredPlan returns an error unless reports prove that no node has a plan which the node of frozen would accept.
func checkNoStoredPlan(frozen *Report, reports []*Report, isDestroyed func(identity.NodeID) bool) error {
	for _, holder := range reports {
		if isWaitingFor(frozen, holder.Plan) {
			return fmt.Errorf("node %d is already in the successor %d, so the recovery can only be completed", holder.NodeId, holder.GetClusterID())
		}
	}
	for _, run := range frozen.Runs {
		hasReport := slices.ContainsFunc(reports, func(report *Report) bool { return report.NodeId == run.FirstNodeId })
		if !hasReport && !isDestroyed(identity.NodeID(run.FirstNodeId)) {
			return fmt.Errorf("node %[1]d does not answer, and may already be in the successor %[2]d; start it, "+
				"or pass --destroyed-nodes %[1]d if its disk no longer exists", run.FirstNodeId, run.SuccessorId)
		}
	}
	return nil
}
