package readindex

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type scriptShard struct {
	leaderTerm uint64
	follower   Follower
	state      ReplicaState
	grant      Grant
}

type scriptRequest struct {
	// shard is nil for a node request.
	shard *scriptShard
	term  uint64
	round Round
	reply Reply
}

type script struct {
	t                *testing.T
	leader, follower Node
	peer             Peer
	shards           map[string]*scriptShard
	requests         []*scriptRequest
}

// TestScripts runs the cases in testdata/confirmation.txt, which starts with a description of its language.
func TestScripts(t *testing.T) {
	text, err := os.ReadFile("testdata/confirmation.txt")
	require.NoError(t, err)
	for _, block := range strings.Split(string(text), "\ncase ")[1:] {
		name, body, _ := strings.Cut(block, "\n")
		t.Run(name, func(t *testing.T) {
			script := &script{t: t, leader: NewNode(1), follower: NewNode(1), shards: map[string]*scriptShard{}}
			for _, command := range []string{"round", "request a", "request b", "answer 1", "answer 2", "deliver 1", "deliver 2"} {
				script.runCommand(strings.Fields(command))
			}
			script.requests = nil
			for line := range strings.Lines(strings.TrimSpace(body)) {
				command, expected, _ := strings.Cut(line, "->")
				require.Equal(t, strings.TrimSpace(expected), script.runCommand(strings.Fields(command)), command)
			}
		})
	}
}

func (script *script) getShard(name string) *scriptShard {
	if script.shards[name] == nil {
		script.shards[name] = &scriptShard{leaderTerm: 1, state: ReplicaState{Term: 1, IsCurrent: true}}
	}
	return script.shards[name]
}

func (script *script) parseNumber(text string) uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	require.NoError(script.t, err)
	return number
}

func (script *script) runCommand(words []string) (output string) {
	switch words[0] {
	case "round":
		script.leader.StartRound()
	case "request":
		return script.sendRequest(script.getShard(words[1]))
	case "answer":
		return script.answerRequest(script.requests[script.parseNumber(words[1])-1])
	case "deliver":
		if request := script.requests[script.parseNumber(words[1])-1]; request.shard == nil {
			script.leader.RecordNodeReply(&script.peer, request.reply)
		} else {
			script.leader.RecordShardReply(&script.peer, &request.shard.follower, request.shard.leaderTerm, request.term, request.reply)
		}
	case "confirmed":
		roundNumber := script.leader.GetRound().Number
		for !script.getShard(words[1]).follower.HasConfirmed(&script.peer, roundNumber) {
			roundNumber--
		}
		return strconv.FormatUint(roundNumber, 10)
	case "term", "close":
		shard := script.getShard(words[1])
		if shard.state.IsCurrent = words[0] == "term"; shard.state.IsCurrent {
			shard.state.Term = script.parseNumber(words[2])
		}
		script.follower.ObserveReplica(shard.grant, shard.state)
	case "lead":
		shard := script.getShard(words[1])
		shard.leaderTerm, shard.follower = script.parseNumber(words[2]), Follower{}
	case "restart":
		if words[1] == "leader" {
			script.leader, script.peer = NewNode(2), Peer{}
		} else {
			script.follower = NewNode(2)
		}
	default:
		script.t.Fatalf("unknown command %q", words[0])
	}
	return ""
}

func (script *script) sendRequest(shard *scriptShard) string {
	round := script.leader.GetRound()
	switch script.leader.TakeRequest(&script.peer, &shard.follower, round.Number) {
	case NodeRequest:
		script.requests = append(script.requests, &scriptRequest{round: round})
		return "node"
	case ShardRequest:
		script.requests = append(script.requests, &scriptRequest{shard: shard, term: shard.leaderTerm, round: round})
		return "shard"
	default:
		return ""
	}
}

func (script *script) answerRequest(request *scriptRequest) string {
	isAnswered := true
	if shard := request.shard; shard == nil {
		request.reply = script.follower.AnswerNodeRequest(request.round)
	} else {
		request.reply, isAnswered = script.follower.AnswerShardRequest(&shard.grant, shard.state, request.term, request.round)
	}
	if !isAnswered {
		return ""
	}
	return fmt.Sprintf("%d.%d", request.reply.Epoch.Boot, request.reply.Epoch.Number)
}
