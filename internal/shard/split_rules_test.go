package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The model starts from one committed split of five voters, and explores every order of applies, snapshots,
// moves of either shard, lost disks and old disks. Any replica that has applied the split may lead.

const modelNodeCount, modelQuorum, modelMaxDamagedCount = 5, 3, 2

type parentPhase uint8

const (
	parentBehind   parentPhase = iota // Lacks an acknowledged row, and holds a deposed leader's entry at the split's index.
	parentLogged                      // Holds the row and the split, unapplied.
	parentPending                     // Is between the split and FinishSplit.
	parentFinished                    // Is after FinishSplit.
	parentMoved                       // Has moved to another node.
)

type childPhase uint8

const (
	childAbsent    childPhase = iota
	childCreated              // Holds the first checkpoint.
	childLogged               // Also holds the first entry.
	childCommitted            // Also knows that the entry is committed.
	childMoved                // Has moved to another node, which holds both.
)

type modelNode struct {
	parent parentPhase
	child  childPhase
	// An acknowledgement still counts after the disk has forgotten it.
	hasAcknowledged, isDamaged, isLost bool
}

func (node modelNode) computeRank() uint16 {
	rank := uint16(node.parent)<<3 | uint16(node.child)
	for _, isSet := range [...]bool{node.hasAcknowledged, node.isDamaged, node.isLost} {
		if rank <<= 1; isSet {
			rank++
		}
	}
	return rank
}

type modelState struct {
	nodes      [modelNodeCount]modelNode
	isFinished bool
}

func (state *modelState) countNodes(isCounted func(modelNode) bool) (count int) {
	for _, node := range state.nodes {
		if isCounted(node) {
			count++
		}
	}
	return count
}

// splitRules are the decisions under test.
type splitRules struct {
	checkDescriptorChange func(*State) *pb.Error
	findUnappliedSplit    func(*State, uint64, func(uint64) uint64) *PendingSplit
	makeFinishSplit       func(*State, identity.ReplicaID, func([]byte) ChildStatus) *shardpb.Command
	decideSplit           func(split *shardpb.Split, owner, latest *pb.ShardDescriptor) SplitOutcome
}

// splitModel passes the states of a real machine to the rules.
type splitModel struct {
	splitRules
	states          map[parentPhase]*State
	childDescriptor *pb.ShardDescriptor
	// outcomes has the results of listOutcomes.
	outcomes [parentPending][]SplitOutcome
	// hasEarlyMoves lets the parent move during the split, as in release 0.1.0. The model omits the replicas
	// that then finish the split, so it checks that each departed replica can decide, instead of completion.
	hasEarlyMoves bool
}

func newSplitModel(t *testing.T) *splitModel {
	shard := newSplittingShard(t)
	states := map[parentPhase]*State{parentLogged: shard.GetState()}
	child := shard.splitAt("m")[0]
	states[parentPending] = shard.GetState()
	shard.finishSplit(shard.GetState().AppliedIndex)
	states[parentFinished] = shard.GetState()
	rules := splitRules{(*State).CheckDescriptorChange, (*State).FindUnappliedSplit, (*State).MakeFinishSplit, DecideSplit}
	return &splitModel{splitRules: rules, states: states, childDescriptor: child}
}

// canFinish reports whether leader logs FinishSplit, given its replica of the child or any route that it may have.
func (model *splitModel) canFinish(leader modelNode) bool {
	statuses := []ChildStatus{{Descriptor: model.states[parentLogged].Descriptor}, {Descriptor: model.childDescriptor}}
	switch leader.child {
	case childAbsent:
	case childCreated, childLogged:
		statuses = []ChildStatus{{model.childDescriptor, InitialIndex}}
	case childCommitted:
		statuses = []ChildStatus{{model.childDescriptor, InitialIndex + 1}}
	case childMoved:
		statuses = append(statuses, ChildStatus{Descriptor: makeMovedDescriptor(model.childDescriptor)})
	}
	return slices.ContainsFunc(statuses, func(status ChildStatus) bool {
		return model.makeFinishSplit(model.states[parentPending], testReplicaID, func([]byte) ChildStatus { return status }) != nil
	})
}

// appliesSplitFirst reports whether receiver answers a snapshot by committing its entry at the split's index.
func (model *splitModel) appliesSplitFirst(receiver, snapshot parentPhase) bool {
	term := model.states[parentPending].AppliedTerm
	if receiver == parentBehind {
		term--
	}
	appliedIndex := model.states[max(receiver, parentLogged)].AppliedIndex
	return model.findUnappliedSplit(model.states[snapshot], appliedIndex, func(uint64) uint64 { return term }) != nil
}

// listOutcomes returns what a departed replica in phase can conclude about its entry at the split's index, from any route that it may have.
func (model *splitModel) listOutcomes(phase parentPhase) (outcomes []SplitOutcome) {
	before, child := model.states[parentLogged].Descriptor, model.childDescriptor
	split := &shardpb.Split{Generation: before.Generation, Keys: [][]byte{child.Start}, ShardIds: []uint64{child.Id}}
	if phase == parentBehind {
		split.ShardIds[0]++
	}
	for _, owner := range []*pb.ShardDescriptor{nil, before, child, makeMovedDescriptor(child)} {
		for _, latest := range []*pb.ShardDescriptor{nil, makeMovedDescriptor(model.states[parentPending].Descriptor)} {
			outcomes = append(outcomes, model.decideSplit(split, owner, latest))
		}
	}
	return outcomes
}

// visitTransitions calls visit for each successor. Progress must not depend on the optional ones, which are faults and moves.
func (model *splitModel) visitTransitions(current modelState, visit func(next modelState, index int, action string, isOptional bool)) {
	hasParent := func(phase parentPhase) bool {
		return current.countNodes(func(node modelNode) bool { return node.parent == phase }) > 0
	}
	permitsMove := func(leader parentPhase) bool {
		return hasParent(leader) && model.checkDescriptorChange(model.states[leader]) == nil
	}
	canCommit := current.countNodes(func(node modelNode) bool { return node.parent >= parentLogged }) >= modelQuorum
	canMoveParent := canCommit && (permitsMove(parentFinished) || permitsMove(parentPending))
	canMoveEarly := model.hasEarlyMoves && canCommit && (hasParent(parentPending) || hasParent(parentMoved))
	childCount := current.countNodes(func(node modelNode) bool { return node.child != childAbsent })
	hasChildCommitted := current.countNodes(func(node modelNode) bool { return node.hasAcknowledged }) >= modelQuorum
	damagedCount := current.countNodes(func(node modelNode) bool { return node.isDamaged })
	for index, node := range current.nodes {
		if node.isLost || slices.Contains(current.nodes[:index], node) {
			continue
		}
		addStep := func(action string, isEnabled, isOptional bool, change func(*modelNode)) {
			next := current
			if change(&next.nodes[index]); isEnabled && next != current {
				visit(next, index, action, isOptional)
			}
		}
		addStep("applies the split", node.parent == parentLogged, false, func(node *modelNode) {
			node.parent, node.child = parentPending, childCreated
		})
		for _, snapshot := range [...]parentPhase{parentPending, parentFinished} {
			isSent := node.parent < snapshot && (current.isFinished || hasParent(snapshot))
			addStep("installs a snapshot of the parent", isSent && !model.appliesSplitFirst(node.parent, snapshot), false,
				func(node *modelNode) { node.parent = snapshot })
		}
		addStep("installs a snapshot of the child", node.parent >= parentPending && node.child == childAbsent && childCount > 0, false,
			func(node *modelNode) { node.child = childCreated })
		addStep("acknowledges the child's entry", node.child == childCreated && childCount >= modelQuorum, false,
			func(node *modelNode) { node.child, node.hasAcknowledged = childLogged, true })
		addStep("learns of the child's commit", node.child == childLogged && hasChildCommitted, false,
			func(node *modelNode) { node.child = childCommitted })
		addStep("erases the parent after a move", canMoveParent, true, func(node *modelNode) { node.parent = parentMoved })
		addStep("erases the parent after a move of release 0.1.0",
			canMoveEarly && (node.parent >= parentPending || slices.Contains(model.outcomes[node.parent], SplitDisproved)), true,
			func(node *modelNode) { node.parent = parentMoved })
		addStep("erases the child after a move", hasChildCommitted && childCount >= modelQuorum, true,
			func(node *modelNode) { node.child = childMoved })
		if !current.isFinished && node.parent == parentPending && canCommit && model.canFinish(node) {
			visit(modelState{current.nodes, true}, index, "commits FinishSplit", false)
		}
		// A disk fault does not affect a replica that has moved to another node.
		if !node.isDamaged && damagedCount == modelMaxDamagedCount || node.parent == parentMoved || node.child == childMoved {
			continue
		}
		addStep("loses its disk", true, true, func(node *modelNode) {
			node.parent, node.child, node.isDamaged, node.isLost = parentBehind, childAbsent, true, true
		})
		for parent := range node.parent + 1 {
			for child := range node.child + 1 {
				addStep("restarts on an old disk", parent >= parentPending || child == childAbsent, true,
					func(node *modelNode) { node.parent, node.child, node.isDamaged = parent, child, true })
			}
		}
	}
}

const (
	violationLostCopy    = "the copies of a split-off row and the damaged disks are fewer than a quorum"
	violationWrongCommit = "a replica commits a deposed leader's entry"
	violationDeadlock    = "the split cannot complete"
)

func (model *splitModel) findViolation(state modelState) string {
	isCopy := func(node modelNode) bool {
		return node.isDamaged || node.parent == parentLogged || node.child != childAbsent
	}
	if state.countNodes(isCopy) < modelQuorum {
		return violationLostCopy
	}
	if model.hasEarlyMoves {
		switch behind, logged := model.outcomes[parentBehind], model.outcomes[parentLogged]; {
		case slices.Contains(behind, SplitCommitted):
			return violationWrongCommit
		case !slices.Contains(behind, SplitDisproved), !slices.ContainsFunc(logged, func(outcome SplitOutcome) bool { return outcome != SplitUndecided }):
			return violationDeadlock
		}
	}
	for _, node := range state.nodes {
		if node.parent == parentBehind && model.appliesSplitFirst(parentBehind, parentPending) {
			return violationWrongCommit
		}
		if node.parent == parentPending && node.child >= childCommitted && !model.canFinish(node) {
			return violationDeadlock // If this node stays the leader.
		}
	}
	return ""
}

// searchStates explores breadth first, up to the symmetry of the nodes. It returns the first violation with its trace, or "".
func (model *splitModel) searchStates() (stateCount int, violation string) {
	type record struct {
		state               modelState
		previous, nodeIndex int
		action              string
		predecessors        []int // Through transitions that are not optional.
	}
	type stateKey struct {
		ranks      [modelNodeCount]uint16
		isFinished bool
	}
	model.outcomes = [...][]SplitOutcome{model.listOutcomes(parentBehind), model.listOutcomes(parentLogged)}
	var records []record
	indexes := map[stateKey]int{}
	addRecord := func(added record) int {
		key := stateKey{isFinished: added.state.isFinished}
		for index, node := range added.state.nodes {
			key.ranks[index] = node.computeRank()
		}
		slices.Sort(key.ranks[:])
		index, isKnown := indexes[key]
		if !isKnown {
			index = len(records)
			indexes[key], records = index, append(records, added)
		}
		return index
	}
	formatTrace := func(index int) (trace string) {
		for ; index >= 0; index = records[index].previous {
			trace = fmt.Sprintf("\n  %c %s%s", 'A'+records[index].nodeIndex, records[index].action, trace)
		}
		return trace
	}
	var initial modelState
	for index := range modelNodeCount {
		if initial.nodes[index].parent = parentLogged; index+1 >= modelQuorum {
			addRecord(record{state: initial, previous: -1, nodeIndex: index, action: "and the nodes before it log the split"})
		}
	}
	var completing []int
	for index := 0; index < len(records); index++ {
		current := records[index].state
		if violation := model.findViolation(current); violation != "" {
			return len(records), violation + formatTrace(index)
		}
		if current.isFinished && current.countNodes(func(node modelNode) bool { return !node.isLost && node.child == childAbsent }) == 0 {
			completing = append(completing, index)
		}
		model.visitTransitions(current, func(next modelState, nodeIndex int, action string, isOptional bool) {
			if added := addRecord(record{state: next, previous: index, nodeIndex: nodeIndex, action: action}); !isOptional {
				records[added].predecessors = append(records[added].predecessors, index)
			}
		})
	}
	canComplete := make([]bool, len(records))
	for position := 0; position < len(completing); position++ {
		if index := completing[position]; !canComplete[index] {
			canComplete[index], completing = true, append(completing, records[index].predecessors...)
		}
	}
	if index := slices.Index(canComplete, false); index >= 0 && !model.hasEarlyMoves {
		return len(records), violationDeadlock + formatTrace(index)
	}
	return len(records), ""
}

func TestSplitRules(t *testing.T) {
	t.Parallel()
	stateCount, violation := newSplitModel(t).searchStates()
	require.Empty(t, violation)
	t.Logf("%d states", stateCount)
}

func TestSplitRulesAfterAMoveOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, expected string
		decideSplit    func(*shardpb.Split, *pb.ShardDescriptor, *pb.ShardDescriptor) SplitOutcome
	}{
		{"the production rule", "", DecideSplit},
		{"a removal ignores the log", violationLostCopy, func(*shardpb.Split, *pb.ShardDescriptor, *pb.ShardDescriptor) SplitOutcome {
			return SplitDisproved
		}},
		{"any child at the key proves the split", violationWrongCommit, func(split *shardpb.Split, owner, latest *pb.ShardDescriptor) SplitOutcome {
			if owner != nil {
				split = &shardpb.Split{Generation: split.Generation, Keys: split.Keys, ShardIds: []uint64{owner.Id}}
			}
			return DecideSplit(split, owner, latest)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			model := newSplitModel(t)
			model.hasEarlyMoves, model.decideSplit = true, test.decideSplit
			stateCount, violation := model.searchStates()
			actual, _, _ := strings.Cut(violation, "\n")
			require.Equal(t, test.expected, actual, violation)
			t.Logf("%d states", stateCount)
		})
	}
}

func TestSplitModelRejectsFaultyRules(t *testing.T) {
	changeStatus := func(change func(*ChildStatus)) func(*splitRules) {
		return func(rules *splitRules) {
			rules.makeFinishSplit = func(state *State, leader identity.ReplicaID, findShard func([]byte) ChildStatus) *shardpb.Command {
				return state.MakeFinishSplit(leader, func(key []byte) ChildStatus {
					status := findShard(key)
					change(&status)
					return status
				})
			}
		}
	}
	for _, test := range []struct {
		name, expected string
		breakRule      func(*splitRules)
	}{
		{"a replica that logged the split is removed", violationLostCopy, func(rules *splitRules) {
			rules.checkDescriptorChange = func(*State) *pb.Error { return nil }
		}},
		{"a snapshot skips a logged split", violationLostCopy, func(rules *splitRules) {
			rules.findUnappliedSplit = func(*State, uint64, func(uint64) uint64) *PendingSplit { return nil }
		}},
		{"the term of the logged entry is ignored", violationWrongCommit, func(rules *splitRules) {
			rules.findUnappliedSplit = func(state *State, appliedIndex uint64, _ func(uint64) uint64) *PendingSplit {
				return state.FindUnappliedSplit(appliedIndex, func(uint64) uint64 { return state.AppliedTerm })
			}
		}},
		{"the split finishes once the leader has the child", violationLostCopy, changeStatus(func(status *ChildStatus) {
			status.CommitIndex++
		})},
		{"only a local replica of the child counts", violationDeadlock, changeStatus(func(status *ChildStatus) {
			if status.CommitIndex == 0 {
				status.Descriptor = nil
			}
		})},
	} {
		t.Run(test.name, func(t *testing.T) {
			model := newSplitModel(t)
			test.breakRule(&model.splitRules)
			stateCount, violation := model.searchStates()
			require.Contains(t, violation, test.expected)
			t.Logf("after %d states: %s", stateCount, violation)
		})
	}
}
