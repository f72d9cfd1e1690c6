package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// ErrUnreachable is returned if no endpoint answers as a node of a cluster.
var ErrUnreachable = errors.New("no node of a cluster answers at the endpoints")

// Operator runs the steps of "tidemark recover". All state is on the nodes, so another run continues one that was interrupted.
type Operator struct {
	// DetachesBackup makes a successor detach the backup repository, instead of taking it over.
	DetachesBackup bool
	// DestroyedNodeIDs have no disks any more. A data shard that has no quorum without them stays unavailable in the successor.
	DestroyedNodeIDs []identity.NodeID
	// Endpoints are the addresses through which it finds the other nodes.
	Endpoints []string
	// SendRequest returns the answer of each address, or nil for one that gives none.
	SendRequest func(addresses []string, request *Request) []*Report
	// WaitForRetry pauses before a starting node is asked again. An error ends the run.
	WaitForRetry func() error
	// WaitForWriter pauses until a running cluster would have changed its backup repository. An error ends the run.
	WaitForWriter func() error
}

// Survey is the state of the nodes that a recovery would make its members.
type Survey struct {
	Reports []*Report
	// Preview is the plan for Reports, or nil if Refusal says why there is none.
	Preview *Plan
	Refusal error
	// HasResumed is set if the survey has completed the delivery of an earlier run's plan.
	HasResumed bool
	// otherReports are those of the nodes in related clusters.
	otherReports []*Report
}

// IsFrozen reports whether a node waits for a plan.
func (survey *Survey) IsFrozen() bool {
	return slices.ContainsFunc(survey.Reports, func(report *Report) bool { return report.FreezeToken != 0 })
}

// ListMissingNodes returns the nodes that are expected to run, and that the successor would exclude.
func (survey *Survey) ListMissingNodes() (ids []identity.NodeID) {
	for _, report := range survey.Reports {
		for _, peer := range report.Peers {
			ids = append(ids, identity.NodeID(peer.NodeId))
		}
	}
	for _, shard := range survey.Preview.Shards {
		for _, member := range shard.Shard.Replicas {
			ids = append(ids, member.GetNode())
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id identity.NodeID) bool {
		return id == 0 || survey.Preview.FindMember(id) != nil || survey.Reports[0].Plan.IsExcluded(id)
	})
}

// collectReports sends request, and waits for the nodes that are starting. It omits those that do not answer or have no cluster.
func (operator *Operator) collectReports(addresses []string, request *Request) (reports []*Report, _ error) {
	for {
		var startingAddresses []string
		for index, report := range operator.SendRequest(addresses, request) {
			switch {
			case report.GetClusterID() == 0:
			case report.IsStarting:
				startingAddresses = append(startingAddresses, addresses[index])
			default:
				reports = append(reports, report)
			}
		}
		if addresses, request = startingAddresses, new(Request); len(addresses) == 0 {
			return reports, nil
		}
		if err := operator.WaitForRetry(); err != nil {
			return nil, fmt.Errorf("the nodes at %v are still reading their files: %w", addresses, err)
		}
	}
}

// discoverNodes returns the reports of the endpoints and of every node that they lead to, and those of the endpoints alone.
func (operator *Operator) discoverNodes() (reports, endpoints []*Report, _ error) {
	isVisited, hasReported := map[string]bool{"": true}, map[string]bool{}
	for addresses := operator.Endpoints; len(addresses) > 0; {
		for _, address := range addresses {
			isVisited[address] = true
		}
		found, err := operator.collectReports(addresses, &Request{})
		if err != nil {
			return nil, nil, err
		}
		if endpoints == nil {
			endpoints = found
		}
		addresses = nil
		for _, report := range found {
			if hasReported[report.Address] || report.ClusterIds[0] != endpoints[0].ClusterIds[0] {
				continue
			}
			reports, hasReported[report.Address], isVisited[report.Address] = append(reports, report), true, true
			for _, peer := range report.Peers {
				if !isVisited[peer.Address] {
					addresses, isVisited[peer.Address] = append(addresses, peer.Address), true
				}
			}
		}
	}
	if endpoints == nil {
		return nil, nil, ErrUnreachable
	}
	return reports, endpoints, nil
}

func compareHistoryLengths(left, right *Report) int {
	return cmp.Compare(len(left.ClusterIds), len(right.ClusterIds))
}

// isWaitingFor reports whether the node of report would accept plan, which may be nil.
func isWaitingFor(report *Report, plan *Plan) bool {
	return report.FreezeToken != 0 && plan.FindMember(identity.NodeID(report.NodeId)).GetFreezeToken() == report.FreezeToken
}

// findUndeliveredPlan returns a plan that one node has stored and another waits for, or nil. It skips a plan that can no longer
// reach a quorum of each shard that had one, because its waiting nodes may be needed in another.
func findUndeliveredPlan(reports []*Report) *Plan {
	isChecked := map[uint64]bool{0: true}
	for _, holder := range reports {
		plan := holder.Plan
		if isChecked[plan.GetSuccessorId()] || plan.Trimmed != nil {
			continue
		}
		isChecked[plan.SuccessorId] = true
		isReachable, isAwaited := map[identity.NodeID]bool{}, false
		for _, report := range reports {
			if isWaitingFor(report, plan) || report.GetClusterID() == plan.SuccessorId {
				isReachable[identity.NodeID(report.NodeId)], isAwaited = true, isAwaited || isWaitingFor(report, plan)
			}
		}
		if isAwaited && !slices.ContainsFunc(plan.Shards, func(shard *recoverypb.ShardPlan) bool {
			return HasMemberQuorum(plan, shard.Shard) && !shard.Shard.HasQuorum(func(id identity.ReplicaID) bool { return isReachable[id.GetNode()] })
		}) {
			return plan
		}
	}
	return nil
}

// SurveyCluster first completes the delivery of an interrupted run's plan. It then describes the latest successor of the endpoints'
// cluster. If no plan exists for that, it prefers an earlier cluster whose nodes are frozen and have one.
func (operator *Operator) SurveyCluster() (*Survey, error) {
	reports, endpoints, err := operator.discoverNodes()
	undelivered := findUndeliveredPlan(reports)
	if undelivered != nil {
		if err := operator.deliverPlan(undelivered, reports); err != nil {
			return nil, err
		}
		reports, endpoints, err = operator.discoverNodes()
	}
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(reports, func(left, right *Report) int { return compareHistoryLengths(right, left) })
	var latest *Survey
	isSurveyed := map[uint64]bool{}
	for _, first := range reports {
		id := first.GetClusterID()
		isRelated := func(endpoint *Report) bool {
			return slices.Contains(first.ClusterIds, endpoint.GetClusterID()) || slices.Contains(endpoint.ClusterIds, id)
		}
		if isSurveyed[id] || !slices.ContainsFunc(endpoints, isRelated) {
			continue
		}
		isSurveyed[id] = true
		survey := &Survey{HasResumed: undelivered != nil}
		survey.Reports = slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return report.GetClusterID() != id })
		survey.otherReports = slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return report.GetClusterID() == id })
		survey.Preview, survey.Refusal = MakePlan(survey.Reports, 0, operator.DestroyedNodeIDs...)
		operator.excludeDecommissionedVoters(survey)
		hasSuccessor := slices.ContainsFunc(reports, func(other *Report) bool {
			return other.GetClusterID() != id && slices.Contains(other.ClusterIds, id)
		})
		if survey.Refusal == nil && (!hasSuccessor || survey.IsFrozen()) {
			return survey, nil
		}
		latest = cmp.Or(latest, survey)
	}
	return latest, nil
}

func listAddresses(reports []*Report) (addresses []string) {
	for _, report := range reports {
		addresses = append(addresses, report.Address)
	}
	return addresses
}

// FoundSuccessor freezes the nodes of survey, whose preview the operator has confirmed, and moves them to a cluster with successorID.
// After an error they may be frozen until another run, or CancelRecovery.
func (operator *Operator) FoundSuccessor(survey *Survey, successorID uint64) (*Plan, error) {
	_, err := operator.readRepository(survey.Reports) // An unreachable repository should freeze no node.
	if err != nil {
		return nil, err
	}
	confirmed := survey.Preview
	first := confirmed.Members[0]
	request := &Request{ClusterId: confirmed.PredecessorId, Freeze: true, Run: &recoverypb.Run{SuccessorId: successorID, FirstNodeId: first.NodeId}}
	// CancelRecovery relies on the first member being frozen before any other records the run.
	firstReport := operator.SendRequest([]string{first.Address}, request)[0]
	if firstReport == nil {
		return nil, fmt.Errorf("node %d at %s no longer answers", first.NodeId, first.Address)
	}
	reports, err := operator.collectReports(listAddresses(survey.Reports), request)
	if err != nil {
		return nil, err
	}
	for _, member := range confirmed.Members {
		index := slices.IndexFunc(reports, func(report *Report) bool { return report.NodeId == member.NodeId })
		switch {
		case index < 0:
			return nil, fmt.Errorf("node %d at %s no longer answers", member.NodeId, member.Address)
		case reports[index].GetClusterID() != confirmed.PredecessorId, !containsRun(reports[index].Runs, request.Run),
			member == first && reports[index].FreezeToken != firstReport.FreezeToken:
			return nil, newInterferenceError(reports[index])
		case reports[index].HasLostData && !member.HasLostData:
			return nil, fmt.Errorf("node %d has found a loss of data since the recovery was confirmed", member.NodeId)
		}
	}
	// The survey can have seen a node with another run's plan, and that plan's other members before they froze.
	if other := findUndeliveredPlan(slices.Concat(reports, survey.otherReports)); other != nil {
		return nil, fmt.Errorf("another run of the command is founding cluster %d", other.SuccessorId)
	}
	plan, err := MakePlan(reports, successorID, operator.DestroyedNodeIDs...)
	if err == nil {
		err = operator.addBackupToPlan(plan, reports, len(survey.ListMissingNodes()) > 0)
	}
	if err != nil {
		return nil, err
	}
	return plan, operator.deliverPlan(plan, reports)
}

func newInterferenceError(report *Report) error {
	return fmt.Errorf("another run of the command has changed node %d, which is now in cluster %d", report.NodeId, report.GetClusterID())
}

// deliverPlan visits the waiting members in the order of their IDs, and stops at the first that does not accept. Of two concurrent
// plans, the one that wins their lowest common member therefore gets all of its members. Both need a quorum of the directory,
// so once one has that, the other cannot pass it, and the remaining members get the plan together.
func (operator *Operator) deliverPlan(plan *Plan, reports []*Report) error {
	waiting := slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return !isWaitingFor(report, plan) })
	slices.SortFunc(waiting, func(left, right *Report) int { return cmp.Compare(left.NodeId, right.NodeId) })
	request, hasPlan := newPlanRequest(plan, waiting), map[identity.NodeID]bool{}
	for _, report := range reports {
		if report.GetClusterID() == plan.SuccessorId {
			hasPlan[identity.NodeID(report.NodeId)] = true
		}
	}
	for len(waiting) > 0 {
		next := waiting[:1]
		if plan.Shards[0].Shard.HasQuorum(func(id identity.ReplicaID) bool { return hasPlan[id.GetNode()] }) {
			next = waiting
		}
		for index, report := range operator.SendRequest(listAddresses(next), request) {
			switch {
			case report == nil:
				return fmt.Errorf("node %d at %s no longer answers", next[index].NodeId, next[index].Address)
			case !slices.Contains(report.ClusterIds, plan.SuccessorId):
				return newInterferenceError(report)
			}
			hasPlan[identity.NodeID(report.NodeId)] = true
		}
		waiting = waiting[len(next):]
	}
	return nil
}
