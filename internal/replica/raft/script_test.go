package raft

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

var rewritesScripts = flag.Bool("rewrite", false, "replace the expected output in testdata")

// TestScripts runs the files of testdata, whose README lists the commands.
func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		script, blocks := &script{t: t}, strings.Split(strings.TrimSpace(string(text)), "\n\n")
		for index, expected := range blocks {
			input, _, _ := strings.Cut(expected, "----")
			script.output.Reset()
			for line := range strings.Lines(input) {
				script.runCommand(strings.Fields(line))
			}
			if blocks[index] = input + "----\n" + script.output.String(); !*rewritesScripts {
				require.Equal(t, expected+"\n", blocks[index], path)
			}
		}
		if *rewritesScripts {
			require.NoError(t, os.WriteFile(path, []byte(strings.Join(blocks, "\n")), 0o600))
		}
	}
}

type script struct {
	*testCluster
	t        *testing.T
	isolated []string
	output   strings.Builder
}

func (script *script) parseNumber(text string) uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	require.NoError(script.t, err)
	return number
}

func (script *script) isConnected(message *Message) bool {
	isIsolated := func(id identity.ReplicaID) bool { return slices.Contains(script.isolated, strconv.Itoa(int(id))) }
	return isIsolated(message.From) == isIsolated(message.To)
}

func (script *script) printMessage(message *Message) bool {
	if !script.isConnected(message) {
		return false
	}
	text := fmt.Sprintf("%d>%d %s term=%d commit=%d", message.From, message.To, message.Type, message.Term, message.CommitIndex)
	addField := func(isSet bool, format string, arguments ...any) {
		if isSet {
			text += fmt.Sprintf(format, arguments...)
		}
	}
	addField(message.Index != 0, " index=%d", message.Index)
	addField(message.HintIndex != 0, " hint=%d", message.HintIndex)
	addField(message.LogTerm != 0, " log-term=%d", message.LogTerm)
	addField(len(message.Entries) > 0, " entries=%d", len(message.Entries))
	addField(message.Incarnations != Incarnations{}, " incarnations=%v", message.Incarnations)
	addField(message.IsForced, " forced")
	addField(message.IsRejected, " rejected")
	fmt.Fprintln(&script.output, text)
	return true
}

func (script *script) runCommand(words []string) {
	switch words[0] {
	case "#":
		return
	case "cluster":
		script.testCluster, script.isolated = newTestCluster(words[1]), nil
	case "isolate":
		script.isolated = words[1:]
	case "deliver":
		script.deliverMessages(script.printMessage)
	case "trace":
		script.runUntilIdle(script.printMessage)
	case "settle":
		script.runUntilIdle(script.isConnected)
	case "drop":
		script.network = nil
	case "label":
		script.network[0].Incarnations = Incarnations{script.parseNumber(words[1]), script.parseNumber(words[2])}
	case "corrupt":
		script.network[0].Entries[0].Data = []byte("malformed")
	default:
		for id := range strings.SplitSeq(words[0], ",") {
			script.runReplicaCommand(script.getReplica(identity.ReplicaID(script.parseNumber(id))), words[1], words[2:])
		}
	}
	if script.lastError != nil {
		fmt.Fprintln(&script.output, "error:", script.lastError)
		script.lastError = nil
	}
}

func (script *script) runReplicaCommand(replica *testReplica, command string, arguments []string) {
	node := &replica.node
	getPeer := func() identity.ReplicaID { return identity.ReplicaID(script.parseNumber(arguments[0])) }
	run := map[string]func(){
		"campaign": node.Campaign, "forget-leader": node.ForgetLeader, "check-quorum": node.CheckQuorum, "announce": node.AnnounceCommit,
		"repeat": node.RepeatRequests, "start-sync": replica.startSync, "finish-sync": replica.finishSync, "sync": replica.syncFully,
		"send": replica.sendAppends, "crash": replica.crash, "reopen": replica.reopen, "truncate": replica.truncateLog,
		"status":          func() { script.printStatus(replica) },
		"force-election":  func() { node.ForceElection(script.parseNumber(arguments[0])) },
		"count-vote":      func() { node.CountVote(getPeer(), script.parseNumber(arguments[1])) },
		"commit":          func() { node.CommitEntry(script.parseNumber(arguments[0]), script.parseNumber(arguments[1])) },
		"transfer":        func() { node.TransferLeadership(getPeer()) },
		"heartbeat":       func() { node.SendHeartbeat(node.FindProgress(getPeer())) },
		"send-one":        func() { _, _ = node.SendAppend(node.FindProgress(getPeer()), 1) },
		"unreachable":     func() { node.ReportUnreachable(node.FindProgress(getPeer())) },
		"snapshot-failed": func() { node.ReportSnapshot(node.FindProgress(getPeer()), false) },
		"snapshot": func() {
			script.getReplica(getPeer()).installSnapshot(replica)
			node.ReportSnapshot(node.FindProgress(getPeer()), true)
		},
		"lose-entries": func() {
			replica.durable.entries = replica.durable.entries[:script.parseNumber(arguments[0])]
			replica.crash()
		},
		"propose": func() {
			for _, data := range arguments {
				if size, isSize := strings.CutSuffix(data, "KiB"); isSize {
					data = strings.Repeat("x", int(script.parseNumber(size))<<10)
				}
				node.Propose([]byte(data))
			}
		},
		"apply": func() {
			for isApplied := true; isApplied; {
				_, isApplied = replica.applyEntry()
			}
		},
	}[command]
	require.NotNil(script.t, run, "unknown command %q", command)
	run()
}

func (script *script) printStatus(replica *testReplica) {
	node := &replica.node
	var terms []uint64
	for _, entry := range replica.log.entries {
		terms = append(terms, entry.Term)
	}
	fmt.Fprintf(&script.output, "%d: %s term=%d vote=%d leader=%d commit=%d applicable=%d log=%d%v\n", node.id, node.GetRole(),
		node.GetTerm(),
		node.GetHardState().Vote, node.GetLeader(), node.GetCommitIndex(), node.GetApplicableIndex(), replica.log.entries[0].Index, terms)
	for _, follower := range replica.listFollowers() {
		fmt.Fprintf(&script.output, "  %d: %s match=%d next=%d\n", follower.ID, follower.State, follower.MatchIndex, follower.NextIndex)
	}
}
