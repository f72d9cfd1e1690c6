package raft

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// A test's configuration has one letter for each ID from 1: voter, learner, old voter, new voter, or absent.
// An entry changes it if its data is "=" and such a string.
var setsByLetter = map[rune]VoterSets{'v': Voter, 'l': Learner, 'o': OldVoter, 'n': NewVoter}

func parseMembers(configuration string) (members []Member) {
	for index, letter := range configuration {
		if sets, isMember := setsByLetter[letter]; isMember {
			members = append(members, Member{identity.ReplicaID(index + 1), sets})
		}
	}
	return members
}

func isConfiguration(entry Entry) bool { return bytes.HasPrefix(entry.Data, []byte("=")) }

// testLog is immutable. Its first entry is the last truncated one.
type testLog struct {
	entries []Entry
	state   HardState
}

func (log testLog) getLast() Entry { return log.entries[len(log.entries)-1] }

func (log testLog) getEntry(index uint64) Entry {
	if first := log.entries[0].Index; index >= first && index <= log.getLast().Index {
		return log.entries[index-first]
	}
	return Entry{}
}

// testReplica is the Host of one node. Its applied state is durable at once.
type testReplica struct {
	cluster       *testCluster
	node          Node
	log, durable  testLog
	syncing       []testLog
	appliedIndex  uint64
	configuration string
}

func (replica *testReplica) GetTerm(index uint64) uint64 { return replica.log.getEntry(index).Term }

func (replica *testReplica) GetEntries(low, high uint64, maxBytes int) ([]Entry, error) {
	for high > low+1 && replica.GetEntryBytes(low, high) > maxBytes {
		high--
	}
	return replica.log.entries[low-replica.log.entries[0].Index:][:high-low], nil
}

func (replica *testReplica) GetEntryBytes(low, high uint64) (byteCount int) {
	for index := max(low, replica.log.entries[0].Index+1); index < high; index++ {
		byteCount += len(replica.log.getEntry(index).Data) + EntryOverheadBytes
	}
	return byteCount
}

func (replica *testReplica) Append(entries []Entry, state HardState) error {
	if slices.ContainsFunc(entries, func(entry Entry) bool { return string(entry.Data) == "malformed" }) {
		return fmt.Errorf("an entry from index %d is malformed", entries[0].Index)
	}
	if replica.log.state = state; len(entries) > 0 {
		replica.log.entries = slices.Concat(replica.log.entries[:entries[0].Index-replica.log.entries[0].Index], entries)
	}
	return nil
}

func (replica *testReplica) HasUnappliedConfiguration(index uint64) bool {
	return slices.ContainsFunc(replica.log.entries, func(entry Entry) bool {
		return entry.Index > replica.appliedIndex && entry.Index <= index && isConfiguration(entry)
	})
}

func (replica *testReplica) Send(message Message) {
	message.Entries = slices.Clone(message.Entries)
	replica.cluster.network = append(replica.cluster.network, message)
}

// reopen replaces the node, as after the installation of a snapshot. The log keeps its unsynced part.
func (replica *testReplica) reopen() {
	replica.log.state.CommitIndex = max(replica.log.state.CommitIndex, replica.appliedIndex)
	replica.node = NewNode(replica, replica.node.id, replica.log.state, replica.log.getLast().Index, parseMembers(replica.configuration))
	replica.syncing = nil
}

func (replica *testReplica) crash() {
	replica.log = replica.durable
	replica.reopen()
}

func (replica *testReplica) startSync() {
	if replica.node.StartSync() {
		replica.syncing = append(replica.syncing, replica.log)
	}
}

func (replica *testReplica) finishSync() {
	if len(replica.syncing) > 0 {
		replica.durable, replica.syncing = replica.syncing[0], replica.syncing[1:]
		replica.node.FinishSync()
	}
}

func (replica *testReplica) syncFully() {
	for replica.startSync(); len(replica.syncing) > 0; replica.startSync() {
		replica.finishSync()
	}
}

// applyEntry applies the next entry, if it is applicable.
func (replica *testReplica) applyEntry() (entry Entry, isApplied bool) {
	if replica.appliedIndex >= replica.node.GetApplicableIndex() {
		return Entry{}, false
	}
	replica.appliedIndex++
	if entry = replica.log.getEntry(replica.appliedIndex); isConfiguration(entry) {
		replica.configuration = string(entry.Data[1:])
		replica.node.SetConfiguration(parseMembers(replica.configuration))
	}
	return entry, true
}

func (replica *testReplica) truncateLog() {
	replica.log.entries = replica.log.entries[replica.appliedIndex-replica.log.entries[0].Index:]
}

// installSnapshot adopts the applied state of source, and reports whether that was ahead.
func (replica *testReplica) installSnapshot(source *testReplica) bool {
	last := source.log.getEntry(source.appliedIndex)
	if last.Index <= replica.appliedIndex {
		return false
	}
	if replica.GetTerm(last.Index) != last.Term {
		replica.log.entries = []Entry{last}
	}
	if replica.log.state.Term < last.Term {
		replica.log.state = HardState{Term: last.Term}
	}
	replica.appliedIndex, replica.configuration, replica.durable = last.Index, source.configuration, replica.log
	replica.reopen()
	return true
}

// listFollowers returns nothing unless the replica leads.
func (replica *testReplica) listFollowers() (followers []*Progress) {
	for _, member := range replica.node.ListMembers() {
		if replica.node.GetRole() == Leader && member.ID != replica.node.id {
			followers = append(followers, replica.node.FindProgress(member.ID))
		}
	}
	return followers
}

type testCluster struct {
	replicas []*testReplica
	// network has the messages in flight, oldest first.
	network   []Message
	lastError error
}

// newTestCluster returns replicas in term 1 whose logs end at index 1.
func newTestCluster(configuration string) *testCluster {
	cluster := &testCluster{}
	for index := range configuration {
		replica := &testReplica{
			cluster: cluster, node: Node{id: identity.ReplicaID(index + 1)}, appliedIndex: 1, configuration: configuration,
			durable: testLog{[]Entry{{Term: 1, Index: 1}}, HardState{Term: 1}},
		}
		replica.crash()
		replica.syncFully()
		cluster.replicas = append(cluster.replicas, replica)
	}
	return cluster
}

func (cluster *testCluster) getReplica(id identity.ReplicaID) *testReplica {
	return cluster.replicas[id-1]
}

// runUntilIdle syncs, sends appends and delivers the messages that pass filter, until there are none.
func (cluster *testCluster) runUntilIdle(filter func(*Message) bool) {
	for {
		for _, replica := range cluster.replicas {
			replica.syncFully()
			replica.sendAppends()
		}
		if len(cluster.network) == 0 {
			return
		}
		cluster.deliverMessages(filter)
	}
}

func (replica *testReplica) sendAppends() {
	for _, follower := range replica.listFollowers() {
		for replica.node.HasAppend(follower) {
			_, _ = replica.node.SendAppend(follower, math.MaxInt) // GetEntries never fails.
		}
	}
}

// deliverMessages delivers the messages in flight that pass filter, and drops the others.
func (cluster *testCluster) deliverMessages(filter func(*Message) bool) {
	messages := cluster.network
	cluster.network = nil
	for _, message := range messages {
		if filter(&message) {
			cluster.lastError = cmp.Or(cluster.getReplica(message.To).node.Step(&message), cluster.lastError)
		}
	}
}
