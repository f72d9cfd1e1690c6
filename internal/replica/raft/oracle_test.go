package raft

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// oracle is an etcd/raft node that receives the same inputs as a replica, and must reach the same state and
// give the same responses. Its requests are discarded, because flow control differs. A nil oracle does nothing.
type oracle struct {
	schedule      *schedule
	replica       *testReplica
	node          *etcd.RawNode
	storage       *etcd.MemoryStorage
	configuration string
}

type oracles map[*testReplica]*oracle

var oracleTypes = map[MessageType]raftpb.MessageType{
	Append: raftpb.MsgApp, AppendResponse: raftpb.MsgAppResp, Heartbeat: raftpb.MsgHeartbeat, HeartbeatResponse: raftpb.MsgHeartbeatResp,
	PreVote: raftpb.MsgPreVote, PreVoteResponse: raftpb.MsgPreVoteResp, Vote: raftpb.MsgVote, VoteResponse: raftpb.MsgVoteResp,
	TimeoutNow: raftpb.MsgTimeoutNow,
}

const oracleElectionTicks = 2

func newOracles(schedule *schedule) oracles {
	created := oracles{}
	for _, replica := range schedule.replicas {
		created[replica] = &oracle{schedule: schedule, replica: replica}
		created[replica].reopen()
	}
	return created
}

func convertEntries(entries ...Entry) (converted []*raftpb.Entry) {
	for _, entry := range entries {
		entryType := raftpb.EntryNormal
		if isConfiguration(entry) {
			entryType = raftpb.EntryConfChangeV2
		}
		converted = append(converted, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: &entryType})
	}
	return converted
}

func listIDs(configuration, letters string) (ids []uint64) {
	for index, letter := range configuration {
		if strings.ContainsRune(letters, letter) {
			ids = append(ids, uint64(index+1))
		}
	}
	return ids
}

func makeConfChange(previous, next string) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if strings.Contains(next, "n") {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	changeTypes := map[string]raftpb.ConfChangeType{
		"-l": raftpb.ConfChangeAddLearnerNode, "ln": raftpb.ConfChangeAddNode, "lx": raftpb.ConfChangeRemoveNode,
		"vo": raftpb.ConfChangeRemoveNode,
	}
	for index := range next {
		if changeType, isChanged := changeTypes[string([]byte{previous[index], next[index]})]; isChanged {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(index + 1))})
		}
	}
	return change
}

func (oracle *oracle) reopen() {
	if oracle == nil {
		return
	}
	t, stored := oracle.schedule.t, oracle.replica.log
	oracle.storage, oracle.configuration = etcd.NewMemoryStorage(), oracle.replica.configuration
	members := &raftpb.ConfState{Voters: listIDs(oracle.configuration, "vn"), Learners: listIDs(oracle.configuration, "l"),
		AutoLeave: new(false)}
	if strings.Contains(oracle.configuration, "n") {
		members.VotersOutgoing = listIDs(oracle.configuration, "vo")
	}
	require.NoError(t, oracle.storage.ApplySnapshot(&raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{ConfState: members, Index: &stored.entries[0].Index, Term: &stored.entries[0].Term},
	}))
	require.NoError(t, oracle.storage.Append(convertEntries(stored.entries[1:]...)))
	require.NoError(t, oracle.storage.SetHardState(&raftpb.HardState{
		Term: &stored.state.Term, Vote: new(uint64(stored.state.Vote)), Commit: &stored.state.CommitIndex,
	}))
	var err error
	oracle.node, err = etcd.NewRawNode(&etcd.Config{
		ID: uint64(oracle.replica.node.id), ElectionTick: oracleElectionTicks, HeartbeatTick: 1, Storage: oracle.storage,
		Applied: oracle.replica.appliedIndex, MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 1024, AsyncStorageWrites: true,
		CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, Logger: &etcd.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	require.NoError(t, err)
}

func (oracle *oracle) step(message *Message) {
	// The oracle would count a grant of an earlier PreVote, whose term the node has entered since.
	if oracle == nil || message.Type == PreVoteResponse && !message.IsRejected && message.Term != oracle.node.BasicStatus().GetTerm()+1 {
		return
	}
	converted := convertMessage(*message)
	if message.Type == Heartbeat {
		converted.Commit = new(message.Index * min(message.LogTerm, 1))
	}
	if message.IsForced {
		converted.Context = []byte("CampaignTransfer")
	}
	_ = oracle.node.Step(converted) // It refuses the responses of unknown peers.
}

func convertMessage(message Message) *raftpb.Message {
	return &raftpb.Message{
		Type: new(oracleTypes[message.Type]), From: new(uint64(message.From)), To: new(uint64(message.To)), Term: &message.Term,
		Index: &message.Index, LogTerm: &message.LogTerm, Commit: &message.CommitIndex, Reject: &message.IsRejected,
		RejectHint: &message.HintIndex, Entries: convertEntries(message.Entries...),
	}
}

func (oracle *oracle) propose(data []byte) {
	switch {
	case oracle == nil:
	case isConfiguration(Entry{Data: data}):
		encoded, err := proto.Marshal(makeConfChange(oracle.configuration, string(data[1:])))
		require.NoError(oracle.schedule.t, err)
		require.NoError(oracle.schedule.t, oracle.node.Step(&raftpb.Message{
			Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum(), Data: encoded}},
		}))
	default:
		require.NoError(oracle.schedule.t, oracle.node.Propose(data))
	}
}

func (oracle *oracle) applyEntry(entry Entry) {
	if oracle == nil {
		return
	}
	if isConfiguration(entry) {
		oracle.node.ApplyConfChange(makeConfChange(oracle.configuration, oracle.replica.configuration))
		oracle.configuration = oracle.replica.configuration
	}
	require.NoError(oracle.schedule.t, oracle.node.Step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(etcd.LocalApplyThread), Entries: convertEntries(entry),
	}))
}

func (oracle *oracle) campaign() {
	if oracle != nil {
		require.NoError(oracle.schedule.t, oracle.node.Campaign())
	}
}

func (oracle *oracle) forgetLeader() {
	if oracle != nil {
		require.NoError(oracle.schedule.t, oracle.node.ForgetLeader())
	}
}

func (oracle *oracle) checkQuorum() {
	for count := 0; oracle != nil && count < oracleElectionTicks; count++ {
		oracle.node.Tick()
	}
}

func (oracle *oracle) truncateLog() {
	if oracle != nil {
		_ = oracle.storage.Compact(oracle.replica.appliedIndex) // It fails if there is nothing to truncate.
	}
}

// syncFully stores the oracle's output, and returns its messages to peers.
func (oracle *oracle) syncFully() (sent []*raftpb.Message) {
	for oracle.node.HasReady() {
		for _, message := range oracle.node.Ready().Messages {
			if sent = append(sent, message); message.GetType() != raftpb.MsgStorageAppend {
				continue
			}
			require.NoError(oracle.schedule.t, oracle.storage.Append(message.Entries))
			for _, response := range message.Responses {
				if response.GetTo() == uint64(oracle.replica.node.id) {
					_ = oracle.node.Step(response) // It refuses its own response once it is removed.
				} else {
					sent = append(sent, response)
				}
			}
		}
	}
	return sent
}

// describeComparable returns the responses and vote requests among messages, sorted.
func describeComparable(messages []*raftpb.Message) (descriptions []string) {
	for _, message := range messages {
		switch messageType := message.GetType(); messageType {
		case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
			// The oracle answers a leader of an earlier term by acknowledging index zero.
			isRejected := message.GetReject() || messageType == raftpb.MsgAppResp && message.GetIndex() == 0
			descriptions = append(descriptions, fmt.Sprint(messageType, message.GetTo(), message.GetTerm(), message.GetIndex(),
				message.GetLogTerm(), message.GetRejectHint(), isRejected))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

func (oracle *oracle) compareOutcome(sent []Message) {
	var converted []*raftpb.Message
	for _, message := range sent {
		converted = append(converted, convertMessage(message))
	}
	node := &oracle.replica.node
	expectedMessages, actualMessages := describeComparable(oracle.syncFully()), describeComparable(converted)
	oracle.schedule.requireTrue(slices.Equal(expectedMessages, actualMessages),
		"replica %d sent %q, expected %q", node.id, actualMessages, expectedMessages)

	type summary struct {
		Role                                                 string
		Term, Vote, Leader, CommitIndex, LastIndex, LastTerm uint64
	}
	status, state := oracle.node.BasicStatus(), node.GetHardState()
	lastIndex, _ := oracle.storage.LastIndex()
	lastTerm, _ := oracle.storage.Term(lastIndex)
	expected := summary{
		strings.TrimPrefix(status.RaftState.String(), "State"), status.GetTerm(), status.GetVote(), status.Lead, status.GetCommit(),
		lastIndex, lastTerm,
	}
	actual := summary{
		node.GetRole().String(), state.Term, uint64(state.Vote), uint64(node.GetLeader()), state.CommitIndex,
		node.GetLastIndex(), node.GetLastTerm(),
	}
	oracle.schedule.requireTrue(actual == expected, "replica %d has %+v, expected %+v", node.id, actual, expected)
}
