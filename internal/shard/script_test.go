package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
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
				t.Parallel()
				for seed := range uint64(3) {
					script := newScript(t, seed)
					for line := range strings.Lines(body) {
						line, _, _ = strings.Cut(line, "#")
						if input, expected, hasExpected := strings.Cut(line, "->"); hasExpected {
							require.Equal(t, strings.TrimSpace(expected), script.runLine(input), "seed %d: %s", seed, input)
						} else if strings.TrimSpace(line) != "" {
							require.Regexp(t, "^(at|commit) ", script.runLine(input), "seed %d: %s", seed, input)
						}
					}
					script.requireEqualMetadata()
				}
			})
		}
	}
}

type script struct {
	*testCluster
	// requests holds each write that has an id option, by that option.
	requests     map[string]*pb.WriteRequest
	writtenKeys  map[string]bool
	nextSequence uint64
}

// scriptLine is a line without its timestamp and verb.
type scriptLine struct {
	words   []string
	options map[string]string
}

func newScript(t testing.TB, seed uint64) *script {
	return &script{testCluster: newTestCluster(t, seed), requests: map[string]*pb.WriteRequest{}, writtenKeys: map[string]bool{}}
}

// parseNumber accepts an integer or a duration, and returns zero for "".
func (script *script) parseNumber(text string) uint64 {
	if number, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 64); err == nil {
		return number
	}
	duration, err := time.ParseDuration(text)
	require.NoError(script.t, err)
	return uint64(duration)
}

func parseSpan(text string) keyspan.Span {
	start, end, _ := strings.Cut(strings.Trim(text, "[)"), ",")
	return keyspan.Span{Start: []byte(start), End: []byte(end)}
}

func (script *script) runLine(text string) string {
	fields, line := strings.Fields(text), scriptLine{options: map[string]string{}}
	for _, field := range fields[1:] {
		if name, value, isOption := strings.Cut(field, ":"); isOption {
			line.options[name] = value
		} else {
			line.words = append(line.words, field)
		}
	}
	shardID := script.parseNumber(line.options["shard"])
	switch fields[0] {
	case "read":
		return script.readSpan(shardID, parseSpan(strings.Join(line.words[1:], "")), hlc.Timestamp(script.parseNumber(line.words[0])))
	case "state":
		return script.requireAgreement(cmp.Or(shardID, firstShardID), describeState)
	case "stored":
		files := script.compacting.files
		return fmt.Sprint(slices.ContainsFunc(files.ListFiles(), func(name string) bool { return bytes.Contains(files.ReadFile(name), []byte(line.words[0])) }))
	}
	timestamp, verb := hlc.Timestamp(script.parseNumber(fields[0])), line.words[0]
	line.words = line.words[1:]
	command, homeKey := script.parseCommand(verb, line)
	shardIDs := []uint64{cmp.Or(shardID, script.findShard(homeKey))}
	if shardID == 0 && (verb == "advance" || verb == "gc") {
		shardIDs = script.listShardIDs()
	}
	var result Result
	for _, shardID := range shardIDs {
		result = script.commitCommand(shardID, timestamp, command)
	}
	return formatResult(result)
}

// parseCommand returns a command, and a key of the shard that it goes to by default.
func (script *script) parseCommand(verb string, line scriptLine) (*shardpb.Command, []byte) {
	request, command := script.requests[line.options["id"]], new(shardpb.Command)
	residue := uint32(script.parseNumber(line.options["residue"]))
	switch verb {
	case "advance":
		return nil, nil
	case "gc":
		command.Kind = &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{Threshold: script.parseNumber(line.words[0])}}
		return command, nil
	case "release":
		command.Kind = &shardpb.Command_ReleaseReceipts{ReleaseReceipts: &shardpb.ReleaseReceipts{ThroughCommitTimestamp: script.parseNumber(line.words[0])}}
		return command, nil
	case "split":
		split := &shardpb.Split{Keys: bytes.Fields([]byte(strings.Join(line.words, " ")))}
		split.Generation = cmp.Or(script.parseNumber(line.options["generation"]), script.getState(script.findShard(split.Keys[0])).Descriptor.Generation)
		for index := range split.Keys {
			split.ShardIds = append(split.ShardIds, uint64(firstShardID+len(script.listShardIDs())+index))
		}
		command.Kind = &shardpb.Command_Split{Split: split}
		return command, split.Keys[0]
	case "write":
		request = script.parseWrite(line)
		fallthrough
	case "retry":
		command.Kind = &shardpb.Command_Write{Write: request}
	case "prepare":
		span := script.getState(script.parseNumber(line.options["shard"])).Descriptor.GetKeySpan()
		if len(line.words) > 0 {
			span = parseSpan(line.words[0])
		}
		command.Kind = &shardpb.Command_Prepare{Prepare: shardpb.NewPrepare(request, span)}
		command.GetPrepare().CommitResidue = residue
	case "commit", "abort":
		command.Kind = &shardpb.Command_Decide{Decide: &shardpb.Decide{Id: request.Id, Commit: verb == "commit"}}
	case "decide":
		command.Kind = &shardpb.Command_Decide{Decide: &shardpb.Decide{
			Id: request.Id, Commit: true, DefersResolution: true, CommitResidue: residue, Generation: script.parseNumber(line.options["generation"]),
		}}
	case "order", "resolve":
		resolve := (&PendingWrite{Request: request, CommitTimestamp: script.parseNumber(line.options["commit"])}).NewResolve()
		command.Kind = &shardpb.Command_Resolve{Resolve: resolve}
		if verb == "order" {
			command.Kind = &shardpb.Command_Order{Order: &shardpb.Order{Resolve: resolve}}
		}
		if len(line.words) > 0 {
			command.GetOrder().ParticipantSpan = pb.NewSpan(parseSpan(line.words[0]))
		}
	case "cancel":
		request = script.parseWrite(line)
		home := script.getState(script.findShard(request.GetHomeKey())).Descriptor
		command.Kind = &shardpb.Command_Cancel{Cancel: &shardpb.Cancel{Id: request.Id, ShardId: home.Id, Generation: home.Generation}}
	case "finish":
		command.Kind = &shardpb.Command_Finish{Finish: &shardpb.Finish{Id: request.Id, Generation: script.parseNumber(line.options["generation"])}}
	default:
		script.t.Fatalf("unknown verb %q", verb)
	}
	return command, request.GetHomeKey()
}

func (script *script) parseWrite(line scriptLine) *pb.WriteRequest {
	script.nextSequence++
	request := &pb.WriteRequest{
		Id:     &pb.RequestId{ClientId: 100, Sequence: script.nextSequence, Timestamp: cmp.Or(script.parseNumber(line.options["sent"]), 1)},
		Cutoff: script.parseNumber(line.options["cutoff"]), LowestUnansweredSequence: script.parseNumber(line.options["unanswered"]),
	}
	if id := line.options["id"]; id != "" {
		request.Id.ClientId, request.Id.Sequence = 1, script.parseNumber(strings.TrimSuffix(id, "'"))
		script.requests[id] = request
	}
	if key, version, isSet := strings.Cut(line.options["if"], "@"); isSet {
		request.Precondition = &pb.Precondition{Key: []byte(key), IfAbsent: version == "absent", IfTimestamp: script.parseNumber(strings.TrimPrefix(version, "absent"))}
	}
	if parts := strings.Split(line.options["not-purged"], "@"); len(parts) == 3 {
		request.Precondition = cmp.Or(request.Precondition, &pb.Precondition{Key: []byte(parts[0])})
		request.Precondition.IfNotPurged = &pb.PurgeMatch{
			VersionTimestamp: script.parseNumber(parts[1]), CommittedAfter: script.parseNumber(parts[2]),
		}
	}
	for _, word := range line.words {
		if word[0] == '[' {
			request.RangeDeletes = append(request.RangeDeletes, pb.NewSpan(parseSpan(word)))
			continue
		}
		key, value, isPut := strings.Cut(strings.TrimPrefix(word, "-"), "=")
		request.Mutations = append(request.Mutations, &pb.Mutation{Key: []byte(key), Value: []byte(value), Delete: !isPut})
		script.writtenKeys[key] = true
	}
	return request
}

// readSpan returns the rows of span, or the first refusal. It reads from one shard if shardID is set.
func (script *script) readSpan(shardID uint64, span keyspan.Span, readTimestamp hlc.Timestamp) string {
	var rows []string
	for !span.IsEmpty() {
		source, part := shardID, span
		if shardID == 0 {
			source = script.findShard(span.Start)
			part = span.Intersect(script.getState(source).Descriptor.GetKeySpan())
		}
		description := script.requireAgreement(source, func(machine *Machine) string { return script.readEveryWay(machine, part, readTimestamp) })
		if description != "" && !strings.Contains(description, "=") {
			return description
		}
		if rows, span.Start = append(rows, strings.Fields(description)...), part.End; part.IsUnbounded() {
			break
		}
	}
	return cmp.Or(strings.Join(rows, " "), "none")
}

func formatRow(row *pb.Row) string { return fmt.Sprintf("%s=%s@%d", row.Key, row.Value, row.Timestamp) }

// readEveryWay requires that scans in both directions, single-row pages, gets and the digest agree.
func (script *script) readEveryWay(machine *Machine, span keyspan.Span, readTimestamp hlc.Timestamp) string {
	if machine.pageCache == nil {
		NewPageCache(1 << 20).AddMachine(machine)
	}
	expected, failure := scanPages(script.t, machine, &pb.ScanRequest{Span: pb.NewSpan(span)}, readTimestamp)
	if failure != nil {
		return formatError(failure)
	}
	for _, request := range []*pb.ScanRequest{{Limit: 1}, {Reverse: true}, {Limit: 1, Reverse: true}} {
		request.Span = pb.NewSpan(span)
		actual, _ := scanPages(script.t, machine, request, readTimestamp)
		if request.Reverse {
			slices.Reverse(actual)
		}
		require.Equal(script.t, expected, actual, "scan with limit %d, reverse %t", request.Limit, request.Reverse)
	}
	var actual []string
	for _, key := range slices.Sorted(maps.Keys(script.writtenKeys)) {
		if span.ContainsKey([]byte(key)) {
			response, err := machine.Get([]byte(key), readTimestamp)
			require.NoError(script.t, err)
			require.Nil(script.t, response.Error)
			if row := response.Get.Row; row != nil {
				actual = append(actual, formatRow(row))
			}
		}
	}
	require.Equal(script.t, expected, actual, "gets")
	digest, err := machine.ComputeDigest(span, readTimestamp)
	require.NoError(script.t, err)
	require.EqualValues(script.t, len(expected), digest.RowCount)
	return strings.Join(expected, " ")
}

func scanPages(t testing.TB, machine *Machine, request *pb.ScanRequest, readTimestamp hlc.Timestamp) (rows []string, failure *pb.Error) {
	for request.Span != nil {
		response, err := machine.Scan(request, readTimestamp)
		require.NoError(t, err)
		if response.Error != nil {
			return nil, response.Error
		}
		var page pb.ScanResponse
		require.NoError(t, page.UnmarshalVT(response.Scan.EncodedRows))
		require.Len(t, page.Rows, int(response.Scan.RowCount))
		for _, row := range page.Rows {
			rows = append(rows, formatRow(row))
		}
		request.Span = response.Scan.RemainingSpan
	}
	return rows, nil
}

func describeState(machine *Machine) string {
	state := machine.GetState()
	span := state.Descriptor.GetKeySpan()
	fields := []string{fmt.Sprintf("[%s,%s) highest:%d", span.Start, span.End, state.HighestTimestamp)}
	if state.GCThreshold != 0 {
		fields = append(fields, fmt.Sprintf("threshold:%d", state.GCThreshold))
	}
	for _, pending := range state.Pending {
		fields = append(fields, fmt.Sprintf("pending:%d", pending.GetRequestID().Sequence))
	}
	for _, prepared := range state.Prepared {
		fields = append(fields, fmt.Sprintf("prepared:%d@%d", prepared.GetRequestID().Sequence, prepared.Timestamp))
	}
	for _, receipt := range state.Receipts {
		fields = append(fields, fmt.Sprintf("receipt:%d", receipt.CommitTimestamp))
	}
	return strings.Join(fields, " ")
}
