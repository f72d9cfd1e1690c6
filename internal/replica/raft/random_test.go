package raft

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

var seedCount = flag.Uint64("seeds", 300, "number of random schedules")

// schedule drives a cluster with random events, and checks Raft's safety properties after each.
type schedule struct {
	*testCluster
	t      *testing.T
	seed   uint64
	random *rand.Rand
	// oracles is empty, or has one for each replica. Every event then ends with a sync.
	oracles oracles
	// isolated has a bit for each replica that cannot reach the others.
	isolated uint
	// delayed has copies of messages, which may arrive much later.
	delayed       []Message
	leadersByTerm map[uint64]identity.ReplicaID
	// committed has the entries from index 2, and commitTerms the term in which each was first seen committed.
	committed   []Entry
	commitTerms []uint64
	counts      map[string]int
}

func (schedule *schedule) requireTrue(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		schedule.t.Fatalf("seed %d: %s", schedule.seed, fmt.Sprintf(format, arguments...))
	}
}

func runSchedules(t *testing.T, hasOracles bool) {
	counts := map[string]int{}
	for seed := range *seedCount {
		schedule := &schedule{
			testCluster: newTestCluster([]string{"v--", "vvv--", "vvv-", "vvvv-", "vvvvv--"}[seed%5]), t: t, seed: seed,
			random: rand.New(rand.NewPCG(seed, 0)), leadersByTerm: map[uint64]identity.ReplicaID{}, counts: counts,
		}
		if hasOracles {
			schedule.oracles = newOracles(schedule)
		}
		for range 4000 {
			schedule.runEvent()
		}
		schedule.checkProgress()
	}
	for _, name := range []string{"elections", "commits", "joint configurations", "snapshots", "replaced suffixes"} {
		require.Greater(t, counts[name], int(*seedCount/10), name)
	}
	t.Log(counts)
}

func TestRandomSchedulesKeepTheSafetyProperties(t *testing.T) { runSchedules(t, false) }

func TestRandomSchedulesMatchTheOracle(t *testing.T) { runSchedules(t, true) }

func (schedule *schedule) runEvent() {
	random := schedule.random
	replica, choice := schedule.replicas[random.IntN(len(schedule.replicas))], random.IntN(1000)
	var request *Message
	if choice < 400 && len(schedule.network) > 0 {
		if request = schedule.takeMessage(); request == nil {
			return
		}
		replica = schedule.getReplica(request.To)
	}
	node, oracle, sentCount := &replica.node, schedule.oracles[replica], len(schedule.network)
	wasLeader, last := node.GetRole() == Leader, replica.log.getLast()
	switch {
	case request != nil:
		require.NoError(schedule.t, node.Step(request))
		oracle.step(request)
		if replica.GetTerm(last.Index) != last.Term {
			schedule.counts["replaced suffixes"]++
		}
	case choice < 650:
		schedule.runLeaderEvent(replica)
	case choice < 760:
		replica.startSync()
	case choice < 870:
		replica.finishSync()
	case choice < 960:
		if entry, isApplied := replica.applyEntry(); isApplied {
			oracle.applyEntry(entry)
		}
	case choice < 966:
		node.Campaign()
		oracle.campaign()
	case choice < 972 && oracle == nil:
		node.RepeatRequests()
	case choice < 988 && (oracle == nil || node.GetRole() != PreCandidate):
		node.ForgetLeader()
		oracle.forgetLeader()
	case choice < 994:
		replica.truncateLog()
		oracle.truncateLog()
	case choice < 996:
		replica.crash()
		oracle.reopen()
	case choice < 997:
		replica.reopen()
		oracle.reopen()
	default:
		schedule.isolated = random.Uint() & random.Uint()
	}
	if oracle != nil {
		replica.syncFully()
		oracle.compareOutcome(schedule.network[sentCount:])
	}
	schedule.checkSafety(replica, wasLeader)
	for _, message := range schedule.network[sentCount:] {
		candidate, durable := message.From, replica.durable.state
		if message.Type == VoteResponse && !message.IsRejected {
			candidate = message.To
		} else if message.Type != Vote {
			continue
		}
		isDurable := durable.Term > message.Term || durable.Term == message.Term && durable.Vote == candidate
		schedule.requireTrue(isDurable, "%+v was sent with the durable state %+v", message, durable)
	}
}

// takeMessage returns a message to deliver, or nil if it was lost.
func (schedule *schedule) takeMessage() *Message {
	position := 0
	if schedule.random.IntN(4) == 0 {
		position = schedule.random.IntN(len(schedule.network))
	}
	message := schedule.network[position]
	if schedule.network = slices.Delete(schedule.network, position, position+1); schedule.random.IntN(10) == 0 {
		schedule.delayed = append(schedule.delayed, message)
	}
	if count := len(schedule.delayed); count > 0 && schedule.random.IntN(15) == 0 {
		message = schedule.delayed[count-1-schedule.random.IntN(min(count, 20))]
	}
	if schedule.isolated>>message.From&1 != schedule.isolated>>message.To&1 {
		return nil
	}
	return &message
}

func (schedule *schedule) runLeaderEvent(leader *testReplica) {
	node, random, oracle := &leader.node, schedule.random, schedule.oracles[leader]
	for _, follower := range leader.listFollowers() {
		switch choice := random.IntN(200); {
		case choice < 140 && node.HasAppend(follower):
			_, err := node.SendAppend(follower, 1+random.IntN(4))
			require.NoError(schedule.t, err)
		case choice < 140 && follower.State == AwaitingSnapshot:
			schedule.finishSnapshot(leader, follower, random.IntN(4) > 0)
		case choice > 170:
			node.SendHeartbeat(follower)
		case choice == 170:
			node.TransferLeadership(follower.ID)
		}
	}
	switch choice := random.IntN(100); {
	case node.GetRole() != Leader:
	case choice < 2:
		node.CheckQuorum()
		oracle.checkQuorum()
	case choice < 10 || choice > 45:
	case node.GetTransferTarget() != 0:
		node.TransferLeadership(0)
	default:
		data := fmt.Appendf(nil, "%d", random.Uint32())
		if choice < 25 && leader.GetTerm(leader.appliedIndex) == node.GetTerm() && !leader.HasUnappliedConfiguration(node.GetLastIndex()) {
			data = []byte("=" + schedule.drawNextConfiguration(leader.configuration))
		}
		if string(data[1:]) != leader.configuration {
			node.Propose(data)
			oracle.propose(data)
		}
	}
}

func (schedule *schedule) finishSnapshot(leader *testReplica, follower *Progress, isInstalled bool) {
	if receiver := schedule.getReplica(follower.ID); isInstalled && receiver.installSnapshot(leader) {
		schedule.counts["snapshots"]++
		schedule.oracles[receiver].reopen()
	}
	leader.node.ReportSnapshot(follower, isInstalled)
}

// drawNextConfiguration returns the next step of a move. A removed ID becomes "x", and is never used again.
func (schedule *schedule) drawNextConfiguration(configuration string) string {
	switch {
	case strings.Contains(configuration, "n"):
		return strings.NewReplacer("n", "v", "o", "x").Replace(configuration)
	case !strings.Contains(configuration, "l"):
		return strings.Replace(configuration, "-", "l", 1)
	case schedule.random.IntN(8) == 0:
		return strings.Replace(configuration, "l", "x", 1)
	}
	schedule.counts["joint configurations"]++
	joint := []byte(strings.Replace(configuration, "l", "n", 1))
	if index := schedule.random.IntN(len(joint)); joint[index] == 'v' {
		joint[index] = 'o'
	}
	return string(joint)
}

func (schedule *schedule) checkSafety(replica *testReplica, wasLeader bool) {
	node := &replica.node
	isNewLeader := node.GetRole() == Leader && !wasLeader
	if isNewLeader {
		schedule.counts["elections"]++
		other := schedule.leadersByTerm[node.GetTerm()]
		schedule.requireTrue(other == 0, "replicas %d and %d won term %d", other, node.id, node.GetTerm())
		schedule.leadersByTerm[node.GetTerm()] = node.id
	}
	for index := uint64(len(schedule.committed)) + 2; index <= node.GetCommitIndex(); index++ {
		entry := replica.log.getEntry(index)
		schedule.counts["commits"]++
		schedule.committed, schedule.commitTerms = append(schedule.committed, entry), append(schedule.commitTerms, node.GetTerm())
		for _, letters := range []string{"vo", "vn"} {
			margin := 0
			for position, letter := range replica.configuration {
				if strings.ContainsRune(letters, letter) {
					margin += map[bool]int{true: 1, false: -1}[schedule.replicas[position].durable.getEntry(index).Term == entry.Term]
				}
			}
			schedule.requireTrue(margin > 0, "replica %d committed entry %d, which is not durable on a quorum", node.id, index)
		}
	}
	for index := max(replica.log.entries[0].Index, 2); index < uint64(len(schedule.committed))+2; index++ {
		if index <= node.GetCommitIndex() || isNewLeader && schedule.commitTerms[index-2] <= node.GetTerm() {
			if expected, actual := schedule.committed[index-2], replica.log.getEntry(index); !areEntriesEqual(expected, actual) {
				schedule.requireTrue(false, "replica %d has %v, expected the committed %v", node.id, actual, expected)
			}
		}
	}
	if index := node.GetApplicableIndex(); index > replica.appliedIndex {
		schedule.requireTrue(replica.durable.getEntry(index).Term == replica.GetTerm(index), "applicable entry %d is not durable", index)
	}
}

func areEntriesEqual(left, right Entry) bool {
	return left.Term == right.Term && bytes.Equal(left.Data, right.Data)
}

// checkProgress ends the faults, and expects a leader of the highest term to bring every member up to date.
func (schedule *schedule) checkProgress() {
	schedule.network, schedule.oracles = nil, nil
	leader := slices.MaxFunc(schedule.replicas, func(left, right *testReplica) int {
		return 4*(int(left.node.GetTerm())-int(right.node.GetTerm())) + int(left.node.GetRole()) - int(right.node.GetRole())
	})
	leader.node.TransferLeadership(0)
	for range 4 {
		for _, follower := range leader.listFollowers() {
			if leader.node.SendHeartbeat(follower); follower.State == AwaitingSnapshot {
				schedule.finishSnapshot(leader, follower, true)
			}
		}
		schedule.runUntilIdle(func(*Message) bool { return true })
	}
	for _, follower := range leader.listFollowers() {
		actual, expected := schedule.getReplica(follower.ID).node.GetCommitIndex(), leader.node.GetLastIndex()
		schedule.requireTrue(actual == expected, "replica %d has commit index %d, expected %d: %+v", follower.ID, actual, expected, *follower)
	}
}
