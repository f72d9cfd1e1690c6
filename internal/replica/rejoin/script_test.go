package rejoin

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// TestScripts runs the cases in testdata/*.txt, whose language testdata/README.md describes.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, block := range strings.Split("\n"+string(text), "\ncase ")[1:] {
			name, body, _ := strings.Cut(block, "\n")
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				script := &script{t: t, viewOptions: map[string]string{"term": "1", "index": "5", "logterm": "1"}}
				for line := range strings.Lines(body) {
					line, _, _ = strings.Cut(line, "#")
					if input, expected, _ := strings.Cut(line, "->"); strings.TrimSpace(input) != "" {
						require.Equal(t, strings.TrimSpace(expected), script.runLine(input), input)
					}
				}
			})
		}
	}
}

func makeID(index int) identity.ReplicaID {
	return identity.MakeReplicaID(uint32(index+1), identity.NodeID(index+1))
}

func getIndex(id identity.ReplicaID) int { return int(id.GetNode()) - 1 }

func parseID(name string) identity.ReplicaID { return makeID(int(name[0] - 'A')) }

func formatID(id identity.ReplicaID) string { return string(rune('A' + getIndex(id))) }

type script struct {
	t           *testing.T
	machine     Machine
	viewOptions map[string]string
}

type scriptOptions struct {
	t      *testing.T
	values map[string]string
}

func (options scriptOptions) getNumber(name string) uint64 {
	if options.values[name] == "" {
		return 0
	}
	number, err := strconv.ParseUint(options.values[name], 10, 64)
	require.NoError(options.t, err)
	return number
}

func (options scriptOptions) isSet(name string) bool { return options.getNumber(name) != 0 }

func (options scriptOptions) getIncarnation(name string) Incarnation {
	if options.values[name] == "" {
		return 1
	}
	return Incarnation(options.getNumber(name))
}

// GetTimestamp implements Rejoins.
func (options scriptOptions) GetTimestamp(id identity.ReplicaID) hlc.Timestamp {
	return hlc.Timestamp(options.getNumber("rejoin" + formatID(id)))
}

// GetIncarnation implements Rejoins.
func (options scriptOptions) GetIncarnation(id identity.ReplicaID) uint64 {
	return options.getNumber("by" + formatID(id))
}

func (options scriptOptions) getRecord() Record {
	return Record{IsIntact: options.isSet("intact") || options.isSet("current"), RejoinTimestamp: hlc.Timestamp(options.getNumber("joined"))}
}

func (options scriptOptions) getPosition() Position {
	return Position{options.getNumber("logterm"), options.getNumber("index")}
}

func (options scriptOptions) getDescriptor() *pb.ShardDescriptor {
	descriptor, roles := &pb.ShardDescriptor{Generation: options.getNumber("generation")}, options.values["roles"]
	if roles == "" {
		roles = "VVV"
	}
	for index, role := range roles {
		if role != '-' {
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{
				Id: uint64(makeID(index)), Role: map[rune]pb.ReplicaRole{'L': pb.ReplicaRole_REPLICA_ROLE_LEARNER}[role],
			})
		}
	}
	return descriptor
}

func parseParticipants(text string) (participants []Participant) {
	for word := range strings.SplitSeq(text, ",") {
		participants = append(participants, Participant{parseID(word), Incarnation(word[1] - '0')})
	}
	return participants
}

func (script *script) makeView() *View {
	options := scriptOptions{script.t, script.viewOptions}
	view := &View{
		Voters: options.getDescriptor(), LoggedDescriptor: options.getDescriptor(), Generation: options.getNumber("generation"),
		Term: options.getNumber("term"), LastEntry: options.getPosition(), HighestTimestamp: hlc.Timestamp(options.getNumber("index")),
		CommitIndex: options.getNumber("commit"), AppliedIndex: options.getNumber("applied"), IsBehindRecovery: options.isSet("behind"),
		LoggedRejoins: options, AppliedRejoinTimestamp: options.GetTimestamp(makeID(0)), HasLostData: options.isSet("lost"),
		IsPreferred: func(left, right identity.ReplicaID) bool { return left < right },
	}
	if roles := options.values["logged"]; roles != "" {
		view.LoggedDescriptor = scriptOptions{script.t, map[string]string{"roles": roles}}.getDescriptor()
		view.LoggedDescriptor.Generation = view.Generation + 1
	}
	if name := options.values["excluded"]; name != "" {
		view.Excluded = []identity.ReplicaID{parseID(name)}
	}
	if name := options.values["leader"]; name != "" {
		view.Leader = parseID(name)
	}
	return view
}

func (script *script) runLine(line string) string {
	words, options := strings.Fields(line), scriptOptions{script.t, map[string]string{}}
	if words[0] == "view" {
		options.values = script.viewOptions
	}
	for _, word := range words[1:] {
		name, value, hasValue := strings.Cut(word, "=")
		if options.values[name] = value; !hasValue {
			options.values[name] = "1"
		}
	}
	machine, view := &script.machine, script.makeView()
	switch words[0] {
	case "view":
		return ""
	case "open":
		if *machine = Open(makeID(0), 1, options.getRecord(), options.isSet("lost")); options.isSet("current") {
			machine.becomeCurrent(0)
		}
		return machine.GetState().String()
	case "state":
		return machine.GetState().String()
	case "record":
		record := machine.GetRecord(view.AppliedRejoinTimestamp)
		return fmt.Sprintf("%t %d", record.IsIntact, uint64(record.RejoinTimestamp))
	case "child":
		child := machine.OpenChild(view, 1, options.isSet("lost"))
		return child.GetState().String()
	case "superseded":
		return strconv.FormatBool(machine.IsSupersededBy(FindRejoin(options, makeID(0)), view.AppliedRejoinTimestamp))
	case "append":
		return strconv.FormatBool(machine.AcceptsAppend(options.getNumber("term")))
	case "heartbeat":
		return strconv.FormatBool(machine.AcceptsHeartbeatCommit(options.getNumber("commit")))
	case "address":
		request, isValid := machine.MakeVoteRequest(parseID(options.values["to"]), options.getNumber("term"), view.LastEntry)
		return fmt.Sprintf("%t candidate=%d voter=%d", isValid, request.Candidate, request.Voter)
	}
	var results []string
	for _, action := range machine.Step(view, script.parseEvent(words[0], options)) {
		results = append(results, formatAction(action))
	}
	return strings.Join(results, "; ")
}

func (script *script) parseEvent(verb string, options scriptOptions) Event {
	from, term, next := parseID(options.values["from"]+"B"), options.getNumber("term"), script.machine.incarnation+1
	switch verb {
	case "timer":
		return ProbeTimer{}
	case "probe":
		return Probe{from, options.getIncarnation("incarnation"), options.getRecord(),
			options.getNumber("admission"), options.isSet("leader"), hlc.Timestamp(options.getNumber("known"))}
	case "reply":
		return ProbeReply{options.getIncarnation("receiver"), Status{
			from, options.getIncarnation("incarnation"), options.getRecord(), options.isSet("current"), options.isSet("leader"),
			options.isSet("lost"), term, options.getPosition(), options.getDescriptor(), options, options.getNumber("applied"),
		}}
	case "admission":
		return Admission{from, options.getIncarnation("receiver"), term, options.getNumber("index"), options.isSet("lost"),
			hlc.Timestamp(options.getNumber("timestamp"))}
	case "nomination":
		return Nomination{term, parseParticipants(options.values["for"]), next}
	case "request":
		return VoteRequest{from, options.getIncarnation("candidate"), Incarnation(options.getNumber("voter")),
			term, options.getPosition(), next}
	case "vote":
		return Vote{from, options.getIncarnation("candidate"), Incarnation(options.getNumber("voter")), term, options.isSet("lost")}
	}
	event := map[string]Event{"advance": LogAdvanced{}, "lead": LeadershipStarted{}, "resign": LeadershipEnded{}}[verb]
	require.NotNil(script.t, event, "unknown verb %q", verb)
	return event
}

func formatAction(action Action) string {
	switch action := action.(type) {
	case Send:
		return formatMessage(action)
	case ProposeRejoin:
		return fmt.Sprintf("ProposeRejoin %s %t", formatID(action.Peer), action.Supersedes)
	case ProposeRejoinOfAll:
		return "ProposeRejoinOfAll"
	case AnswerVoteRequest:
		return fmt.Sprintf("vote candidate=%d voter=%d", action.Vote.Candidate, action.Vote.Voter)
	case CountVotes:
		words := []string{"CountVotes"}
		for _, voter := range action.Voters {
			words = append(words, formatID(voter))
		}
		return strings.Join(words, " ")
	}
	return strings.NewReplacer("rejoin.", "", "{}", "", "{", " ", "}", "").Replace(fmt.Sprintf("%T%v", action, action))
}

func formatMessage(send Send) string {
	switch sent := send.Message.(type) {
	case ProbeReply:
		return fmt.Sprintf("reply receiver=%d", sent.Receiver)
	case Admission:
		return fmt.Sprintf("admission to=%s receiver=%d term=%d index=%d", formatID(send.To), sent.Receiver, sent.Term, sent.Index)
	case Nomination:
		var words []string
		for _, listed := range sent.Participants {
			words = append(words, fmt.Sprint(formatID(listed.ID), listed.Incarnation))
		}
		return fmt.Sprintf("nomination to=%s term=%d for=%s", formatID(send.To), sent.HighestTerm, strings.Join(words, ","))
	}
	return "probe"
}
