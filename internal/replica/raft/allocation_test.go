package raft

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

// steadyGroup hosts five nodes whose entries after index 1 are all of term 2, and so need no storage.
type steadyGroup struct {
	nodes   [5]Node
	network []Message
	entry   [1]Entry
}

func (*steadyGroup) GetTerm(index uint64) uint64           { return min(index, 2) }
func (*steadyGroup) GetEntryBytes(low, high uint64) int    { return int(high-low) * EntryOverheadBytes }
func (*steadyGroup) Append([]Entry, HardState) error       { return nil }
func (*steadyGroup) HasUnappliedConfiguration(uint64) bool { return false }
func (group *steadyGroup) Send(message Message)            { group.network = append(group.network, message) }

func (group *steadyGroup) GetEntries(low, _ uint64, _ int) ([]Entry, error) {
	group.entry[0] = Entry{Term: 2, Index: low}
	return group.entry[:], nil
}

func newSteadyGroup() *steadyGroup {
	group := &steadyGroup{}
	for index := range group.nodes {
		group.nodes[index] = NewNode(group, identity.ReplicaID(index+1), HardState{Term: 1, CommitIndex: 1}, 1, parseMembers("vvvvv"))
	}
	leader := &group.nodes[0]
	leader.ForceElection(2)
	leader.CountVote(2, 2)
	leader.CountVote(3, 2)
	leader.StartSync()
	leader.FinishSync()
	group.network = nil
	group.replicateEntry()
	return group
}

func (group *steadyGroup) replicateEntry() {
	leader := &group.nodes[0]
	for id := identity.ReplicaID(2); id <= 5; id++ {
		_, _ = leader.SendAppend(leader.FindProgress(id), math.MaxInt)
	}
	for position := 0; position < len(group.network); position++ {
		receiver := &group.nodes[group.network[position].To-1]
		if _ = receiver.Step(&group.network[position]); receiver.StartSync() {
			receiver.FinishSync()
		}
	}
	group.network = group.network[:0]
}

func (group *steadyGroup) commitEntry() {
	group.nodes[0].Propose(nil)
	group.replicateEntry()
}

func TestCommittingAnEntryAllocatesNothing(t *testing.T) {
	group := newSteadyGroup()
	require.Zero(t, testing.AllocsPerRun(100, group.commitEntry))
	require.EqualValues(t, 2+101, group.nodes[0].GetCommitIndex())
}

func BenchmarkCommitOnFiveReplicas(b *testing.B) {
	group := newSteadyGroup()
	for b.Loop() {
		group.commitEntry()
	}
}
