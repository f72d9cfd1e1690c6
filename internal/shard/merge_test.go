package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/sealset"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// mergeFixture has a target, firstShardID, and a source that starts at "m".
type mergeFixture struct {
	*testCluster
	clock    hlc.Timestamp
	sourceID uint64
	position lsm.CopyPosition
}

func newMergeFixture(t *testing.T, seed uint64) *mergeFixture {
	fixture := &mergeFixture{testCluster: newTestCluster(t, seed), clock: 100, sourceID: firstShardID}
	fixture.commitText(firstShardID, "set_cluster_version {version: %d}", version.ShardMerges)
	fixture.commitText(firstShardID, "set_gc_policy {version: 1}")
	return fixture
}

func (fixture *mergeFixture) commitText(shardID uint64, format string, arguments ...any) Result {
	command := new(shardpb.Command)
	require.NoError(fixture.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), command))
	fixture.clock += 10
	return fixture.commitCommand(shardID, fixture.clock, command)
}

func (fixture *mergeFixture) commitStep(shardID uint64, step *shardpb.MergeStep) *pb.Error {
	if step.Kind != shardpb.MergeStep_KIND_COPY && step.Kind != shardpb.MergeStep_KIND_FORGET {
		step.Generation = fixture.getState(shardID).Descriptor.Generation
	}
	step.Id, fixture.clock = fixture.getState(firstShardID).Merge.GetId(), fixture.clock+10
	return fixture.commitCommand(shardID, fixture.clock, &shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: step}}).Error
}

func (fixture *mergeFixture) requireStep(shardID uint64, kind shardpb.MergeStep_Kind) {
	require.Nil(fixture.t, fixture.commitStep(shardID, &shardpb.MergeStep{Kind: kind}))
}

// commitWrite uses the fixture's clock as the sequence.
func (fixture *mergeFixture) commitWrite(key, operations string) (command string) {
	command = fmt.Sprintf("write {id {client_id: 1 sequence: %d timestamp: 1} %s}", fixture.clock, operations)
	require.Nil(fixture.t, fixture.commitText(fixture.findShard([]byte(key)), "%s", command).Error)
	return command
}

func (fixture *mergeFixture) putKey(key string) (command string) {
	return fixture.commitWrite(key, fmt.Sprintf("mutations {key: %q value: 'v%d'}", key, fixture.clock))
}

func (fixture *mergeFixture) purgeKey(key string) {
	fixture.commitWrite(key, fmt.Sprintf("range_deletes {start: %q end: %q} cutoff: %d", key, key+"~", fixture.clock))
	fixture.commitText(fixture.findShard([]byte(key)), "release_receipts {through_commit_timestamp: %d}", fixture.clock)
}

func (fixture *mergeFixture) advanceGC(shardID uint64, threshold hlc.Timestamp) {
	fixture.commitText(shardID, "advance_gc {threshold: %d request_threshold: 1}", threshold)
}

func (fixture *mergeFixture) splitTarget() {
	fixture.sourceID++
	generation := fixture.getState(firstShardID).Descriptor.Generation
	require.Nil(fixture.t, fixture.commitText(firstShardID, "split {generation: %d keys: 'm' shard_ids: %d}", generation, fixture.sourceID).Error)
	fixture.commitText(firstShardID, "finish_split {index: %d}", fixture.getState(firstShardID).AppliedIndex)
}

// findShard skips the frozen sources of earlier merges.
func (fixture *mergeFixture) findShard(key []byte) uint64 {
	if fixture.getState(firstShardID).Descriptor.GetKeySpan().ContainsKey(key) {
		return firstShardID
	}
	return fixture.sourceID
}

func (fixture *mergeFixture) beginMerge() {
	target, source := fixture.getState(firstShardID), fixture.getState(fixture.sourceID)
	require.Nil(fixture.t, fixture.commitStep(firstShardID, &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_BEGIN, Source: source.Descriptor}))
	fixture.position = lsm.CopyPosition{
		GCThreshold: max(target.GCThreshold, source.GCThreshold), DeleteThreshold: max(target.DeleteThreshold, source.DeleteThreshold),
	}
}

// copyPass reads each chunk from a random replica, and calls interleave after it.
func (fixture *mergeFixture) copyPass(interleave func()) {
	position := fixture.position
	position.Through = fixture.getState(fixture.sourceID).HighestTimestamp
	for isComplete := false; !isComplete; interleave() {
		node := []*testNode{fixture.buffering, fixture.compacting, fixture.receiving}[fixture.random.IntN(3)]
		view := node.machines[fixture.sourceID].GetTree().AcquireView()
		chunk, isLast, err := view.ReadCopy(&position, 1+fixture.random.IntN(150))
		view.Release()
		require.NoError(fixture.t, err)
		step := &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_COPY, Tombstones: chunk.Tombstones, Records: chunk.Records}
		require.Nil(fixture.t, fixture.commitStep(firstShardID, step))
		isComplete = isLast
	}
	fixture.position.Since = position.Through
}

func (fixture *mergeFixture) finishMerge() {
	fixture.requireStep(fixture.sourceID, shardpb.MergeStep_KIND_FREEZE)
	fixture.copyPass(func() {})
	source := fixture.compacting.machines[fixture.sourceID]
	require.Nil(fixture.t, fixture.commitStep(firstShardID, &shardpb.MergeStep{
		Kind: shardpb.MergeStep_KIND_FINISH, Source: source.GetState().Descriptor, SourceMetadata: source.ExportFrozenMetadata(source.GetState()),
	}))
	fixture.requireStep(firstShardID, shardpb.MergeStep_KIND_FORGET)
}

func (fixture *mergeFixture) mergeShards() {
	fixture.commitText(fixture.sourceID, "set_gc_policy {}") // The source reaches the target's GC threshold.
	fixture.beginMerge()
	fixture.finishMerge()
}

func (fixture *mergeFixture) readKey(shardID uint64, key string, timestamp hlc.Timestamp) string {
	return fixture.requireAgreement(shardID, func(machine *Machine) string {
		response, err := machine.Get([]byte(key), timestamp)
		require.NoError(fixture.t, err)
		if response.Error != nil {
			return formatError(response.Error)
		}
		return string(response.Get.GetRow().GetValue())
	})
}

func TestMergeRestoresNoRowFromASharedTable(t *testing.T) {
	fixture := newMergeFixture(t, 0)
	fixture.putKey("a")
	fixture.putKey("x")
	fixture.buffering.writeCheckpoint(firstShardID) // This node never compacts.
	fixture.splitTarget()
	fixture.purgeKey("x")
	fixture.advanceGC(fixture.sourceID, fixture.clock)
	require.True(t, fixture.buffering.machines[firstShardID].GetTree().HasKeysPastEnd())
	fixture.mergeShards()
	assert.Empty(t, fixture.readKey(firstShardID, "x", fixture.clock))
	assert.NotEmpty(t, fixture.readKey(firstShardID, "a", fixture.clock))
}

func TestMergeRestoresNoRowFromACancelledCopy(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		fixture := newMergeFixture(t, 0)
		fixture.splitTarget()
		fixture.putKey("x")
		fixture.beginMerge()
		fixture.copyPass(func() {})
		fixture.putKey("a")
		fixture.requireStep(firstShardID, shardpb.MergeStep_KIND_CANCEL)
		fixture.requireStep(firstShardID, shardpb.MergeStep_KIND_FORGET)
		if hasCheckpoint {
			fixture.buffering.writeCheckpoint(firstShardID)
		}
		tree := fixture.buffering.machines[firstShardID].GetTree()
		require.Equal(t, !hasCheckpoint, tree.ExceedsSpan(fixture.getState(firstShardID).GetStoredSpan()))
		fixture.purgeKey("x")
		fixture.advanceGC(fixture.sourceID, fixture.clock)
		fixture.mergeShards()
		assert.Empty(t, fixture.readKey(firstShardID, "x", fixture.clock))
		assert.NotEmpty(t, fixture.readKey(firstShardID, "a", fixture.clock))
	}
}

func TestRetryAfterAMergeRestoresNoPurgedRow(t *testing.T) {
	fixture := newMergeFixture(t, 0)
	fixture.splitTarget()
	put := fixture.putKey("x")
	commit := fixture.clock
	fixture.mergeShards()
	fixture.purgeKey("x")
	assert.EqualValues(t, commit, fixture.commitText(firstShardID, "%s", put).Write.GetCommitTimestamp())
	assert.Empty(t, fixture.readKey(firstShardID, "x", fixture.clock))
}

func TestMergedShardRefusesReadsThatTheSourceHasCollected(t *testing.T) {
	fixture := newMergeFixture(t, 0)
	fixture.splitTarget()
	fixture.putKey("x")
	overwritten := fixture.clock
	fixture.putKey("x")
	fixture.advanceGC(fixture.sourceID, fixture.clock)
	fixture.mergeShards()
	assert.Contains(t, fixture.readKey(firstShardID, "x", overwritten), "BELOW_GC_THRESHOLD")
}

func TestUnresolvedWriteRefusesFreezeAndFinish(t *testing.T) {
	fixture := newMergeFixture(t, 0)
	fixture.splitTarget()
	fixture.beginMerge()
	for shardID, kind := range map[uint64]shardpb.MergeStep_Kind{
		firstShardID: shardpb.MergeStep_KIND_FINISH, fixture.sourceID: shardpb.MergeStep_KIND_FREEZE,
	} {
		fixture.commitText(shardID, "prepare {part {id {client_id: 2} mutations {key: 'a'} mutations {key: 'x'}} home_key: 'h'}")
		assert.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, fixture.commitStep(shardID, &shardpb.MergeStep{Kind: kind}).GetCode())
	}
}

func TestFrozenSourceServesNothingUntilItIsUnfrozen(t *testing.T) {
	fixture := newMergeFixture(t, 0)
	fixture.splitTarget()
	fixture.beginMerge()
	fixture.requireStep(fixture.sourceID, shardpb.MergeStep_KIND_FREEZE)
	result := fixture.commitText(fixture.sourceID, "write {id {client_id: 1 sequence: 1 timestamp: 1} mutations {key: 'x' value: 'v'}}")
	assert.Equal(t, "WRONG_SHARD", formatResult(result))
	assert.Equal(t, "WRONG_SHARD", fixture.readKey(fixture.sourceID, "x", fixture.clock))
	assert.Equal(t, "WRONG_SHARD", fixture.readKey(firstShardID, "x", 100))
	fixture.requireStep(fixture.sourceID, shardpb.MergeStep_KIND_UNFREEZE)
	assert.Empty(t, fixture.readKey(fixture.sourceID, "x", fixture.clock))
}

// Both shards change during the copy. Some merges are cancelled, and the merged shard splits again.
func TestMergePreservesEveryRead(t *testing.T) {
	t.Parallel()
	keys := []string{"a", "b", "m", "x", "y"}
	for seed := range uint64(6) {
		fixture, random := newMergeFixture(t, seed), rand.New(rand.NewPCG(seed, 2))
		values := map[string]string{}
		history := map[hlc.Timestamp]map[string]string{}
		writeKey := func() {
			key := keys[random.IntN(len(keys))]
			switch values[key] = ""; random.IntN(4) {
			case 0:
				fixture.purgeKey(key)
			case 1:
				fixture.commitWrite(key, fmt.Sprintf("mutations {key: %q delete: true}", key))
			default:
				values[key] = fmt.Sprintf("v%d", fixture.clock)
				fixture.putKey(key)
			}
			history[fixture.clock] = maps.Clone(values)
		}
		fixture.splitTarget()
		for range 4 {
			for range 12 {
				writeKey()
			}
			fixture.advanceGC(firstShardID, fixture.clock-hlc.Timestamp(random.IntN(200)))
			fixture.advanceGC(fixture.sourceID, fixture.clock-hlc.Timestamp(random.IntN(200)))
			fixture.beginMerge()
			fixture.copyPass(writeKey)
			fixture.advanceGC(firstShardID, fixture.clock)
			if random.IntN(3) == 0 {
				fixture.requireStep(firstShardID, shardpb.MergeStep_KIND_CANCEL)
				fixture.requireStep(firstShardID, shardpb.MergeStep_KIND_FORGET)
				continue
			}
			fixture.finishMerge()
			require.Equal(t, fixture.position.GCThreshold, fixture.getState(firstShardID).GCThreshold)
			for timestamp, expected := range history {
				for _, key := range keys {
					if timestamp >= fixture.position.GCThreshold {
						require.Equal(t, expected[key], fixture.readKey(firstShardID, key, timestamp), "seed %d, key %s at %d", seed, key, timestamp)
					}
				}
			}
			fixture.requireEqualMetadata()
			fixture.splitTarget()
		}
	}
}

// fieldRule is the text form of one Metadata field in the two shards of a merge, in its result, and in the parts of a split of
// that at "m".
type fieldRule struct{ target, source, merged, parent, child string }

// inheritField is for a field that both parts of a split inherit.
func inheritField(target, source, merged string) fieldRule {
	return fieldRule{target, source, merged, merged, merged}
}

// fieldRules has an entry for every field of Metadata. A nil one is checked by the named test.
var fieldRules = map[protoreflect.Name]*fieldRule{
	"removed_bounds": {
		target: "{purge_timestamp: 2 timestamp: 3}", source: "{purge_timestamp: 1 timestamp: 4}", merged: "{purge_timestamp: 1 timestamp: 4}",
		parent: "{purge_timestamp: 1 timestamp: 4}", child: "{purge_timestamp: 1 timestamp: 4}",
	},
	"format_version": nil, "shard": nil, "applied_index": nil, "applied_term": nil, "merge": nil, // TestMergePreservesEveryRead
	"pending": nil, "prepared": nil, // TestUnresolvedWriteRefusesFreezeAndFinish
	"exposure":                     nil, // TestExposureOfAMergedShard
	"pending_splits":               nil, // TestSplitRules
	"highest_timestamp":            nil, // TestMergeStepIsStampedAboveTheSource
	"seal_blocks":                  nil, // TestMergeJoinsSeals
	"retention_blocks":             nil, // simulation.TestInnermostPolicyGovernsAcrossSplitsMergesAndRestarts
	"gc_threshold":                 new(inheritField("20", "30", "30")),
	"requested_gc_threshold":       new(inheritField("20", "30", "30")),
	"read_threshold":               new(inheritField("20", "", "20")),
	"delete_threshold":             new(inheritField("20", "30", "30")),
	"request_threshold":            new(inheritField("20", "30", "30")),
	"seal_removal_timestamp":       new(inheritField("20", "30", "30")),
	"highest_cutoff":               new(inheritField("20", "30", "30")),
	"first_point_delete_timestamp": new(inheritField("30", "20", "20")),
	"first_range_delete_timestamp": new(inheritField("30", "20", "20")),
	"cluster_version":              new(inheritField("2", "2", "2")),
	"undone_purge_ids":             new(inheritField("['a', 'c']", "['b', 'c']", "['a', 'b', 'c']")),
	"named_runs":                   new(inheritField(targetNamedRuns, sourceNamedRuns, joinedNamedRuns)),
	"restore":                      new(inheritField("{id: 1 is_finished: true}", "{id: 2 is_finished: true}", "{id: 2 is_finished: true}")),
	"rejoins":                      new(inheritField("{timestamp: 5}", "{timestamp: 6}", "{timestamp: 5}")),
	"receipts":                     {target: "{name: 'p'}", merged: "{name: 'p'}", parent: "{name: 'p'}"},
	"boundary":                     {"{is_manual: true}", "{expiration_timestamp: 9}", "{is_manual: true}", "{is_manual: true}", ""},
	"clock_offsets": new(inheritField(
		"{boot_id: 1 offset: 5 time: 1}", "[{boot_id: 1 offset: 6 time: 2}, {is_elapsed_time: true offset: 7 time: 3}]",
		"[{boot_id: 1 offset: 5 time: 2}, {is_elapsed_time: true offset: 7 time: 3}]")),
	"gc_policy": new(inheritField(
		"{version: 7 holds {hold {span {} timestamp: 3} history_start: 9} load_jobs {span {} as_of: 4}}",
		"{version: 5 holds {hold {span {} timestamp: 3} history_start: 8} load_jobs {span {} as_of: 4}}",
		"{version: 5 holds {hold {span {} timestamp: 3} history_start: 9} load_jobs {span {} as_of: 4}}")),
	"request_policy": new(inheritField(
		"{roles_version {sequence: 1} limits {version {sequence: 2} max_bytes: 2}}",
		"{roles_version {sequence: 2} roles_timestamp: 7 limits {version {sequence: 1} max_bytes: 1}}",
		"{roles_version {sequence: 2} roles_timestamp: 7 limits {version {sequence: 2} max_bytes: 2}}")),
	"expired_requests": new(inheritField(
		"{client_id: 1 sequence: 5 timestamp: 2}", "[{client_id: 1 sequence: 4 timestamp: 3}, {client_id: 2 timestamp: 1}]",
		"[{client_id: 1 sequence: 5 timestamp: 3}, {client_id: 2 timestamp: 1}]")),
	"clients": new(inheritField(
		"{client_id: 1 results {sequence: 1} results {sequence: 3 code: ERROR_CODE_ABORTED} results {sequence: 4}}",
		"[{client_id: 1 lowest_unanswered_sequence: 2 highest_request_timestamp: 8 results {sequence: 3 timestamp: 9}}, {client_id: 2}]",
		"[{client_id: 1 lowest_unanswered_sequence: 2 highest_request_timestamp: 8 results {sequence: 3 timestamp: 9} results {sequence: 4}},"+
			"{client_id: 2}]")),
	"log_gaps": {
		target: "{start_timestamp: 2 end_timestamp: 3}", source: "{start_timestamp: 1 end_timestamp: 4}",
		merged: "[{start_timestamp: 1 end_timestamp: 4 span {start: 'm' unbounded_end: true}}," +
			"{start_timestamp: 2 end_timestamp: 3 span {unbounded_start: true end: 'm'}}]",
		parent: "{start_timestamp: 2 end_timestamp: 3}", child: "{start_timestamp: 1 end_timestamp: 4}",
	},
	"seal_removals": {
		"{start: 'a' end: 'b' timestamp: 5}", "{start: 'x' timestamp: 6}", "[{start: 'a' end: 'b' timestamp: 5}, {start: 'x' timestamp: 6}]",
		"{start: 'a' end: 'b' timestamp: 5}", "{start: 'x' timestamp: 6}",
	},
}

// fieldFixture applies steps to one node, whose machines a test may replace.
type fieldFixture struct{ *testNode }

func (fixture fieldFixture) applyCommand(shardID uint64, command *shardpb.Command) {
	machine := fixture.machines[shardID]
	var builder EntryBuilder
	builder.AddCommand(command)
	data := builder.Finish(builder.ChooseFirstTimestamp(machine.GetState().HighestTimestamp + 100))
	outcome, err := machine.Apply([]raft.Entry{{Index: machine.GetState().AppliedIndex + 1, Term: InitialTerm, Data: data}}, true)
	require.NoError(fixture.t, err)
	require.Nil(fixture.t, outcome.Results[0][0].Error)
	for _, child := range outcome.Children {
		fixture.machines[child.GetState().Descriptor.Id] = child
	}
}

func (fixture fieldFixture) splitTarget(childID uint64) {
	generation := fixture.machines[firstShardID].GetState().Descriptor.Generation
	split := &shardpb.Split{Generation: generation, Keys: [][]byte{[]byte("m")}, ShardIds: []uint64{childID}}
	fixture.applyCommand(firstShardID, &shardpb.Command{Kind: &shardpb.Command_Split{Split: split}})
}

func newFieldFixture(t *testing.T) fieldFixture {
	fixture, setVersion := fieldFixture{newTestNode(t, 0)}, &shardpb.SetClusterVersion{Version: uint32(version.ShardMerges)}
	fixture.applyCommand(firstShardID, &shardpb.Command{Kind: &shardpb.Command_SetClusterVersion{SetClusterVersion: setVersion}})
	fixture.splitTarget(firstShardID + 1)
	return fixture
}

// mergeShards also sends the result through a snapshot.
func (fixture fieldFixture) mergeShards(afterTimestamp uint64) {
	target, source := fixture.machines[firstShardID], fixture.machines[firstShardID+1]
	applyStep := func(machine *Machine, step *shardpb.MergeStep) {
		step.Id, step.Generation, step.Source = target.GetState().Merge.GetId(), machine.GetState().Descriptor.Generation, source.GetState().Descriptor
		fixture.applyCommand(machine.GetState().Descriptor.Id, &shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: step}})
	}
	applyStep(target, &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_BEGIN})
	applyStep(source, &shardpb.MergeStep{Kind: shardpb.MergeStep_KIND_FREEZE})
	applyStep(target, &shardpb.MergeStep{
		Kind: shardpb.MergeStep_KIND_FINISH, SourceMetadata: source.ExportFrozenMetadata(source.GetState()), AfterTimestamp: afterTimestamp,
	})
	fixture.writeCheckpoint(firstShardID)
	fixture.installSnapshot(fixture.testNode, firstShardID)
}

func (fixture fieldFixture) getMetadata(shardID uint64) *shardpb.Metadata {
	metadata, err := DecodeMetadata([]byte(encodeUnsealedMetadata(fixture.machines[shardID])))
	require.NoError(fixture.t, err)
	return metadata
}

// replaceField returns a copy of metadata in which field has the value in text.
func replaceField(t *testing.T, metadata *shardpb.Metadata, field protoreflect.FieldDescriptor, text string) *shardpb.Metadata {
	replaced, parsed := proto.CloneOf(metadata), new(shardpb.Metadata)
	replaced.ProtoReflect().Clear(field)
	if text != "" {
		require.NoError(t, prototext.Unmarshal(fmt.Appendf(nil, "%s: %s", field.Name(), text), parsed))
	}
	proto.Merge(replaced, parsed)
	return replaced
}

func TestMergeSnapshotAndSplitHandleEveryMetadataField(t *testing.T) {
	fields := new(shardpb.Metadata).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		rule, isListed := fieldRules[field.Name()]
		require.True(t, isListed, "decide what addSourceState and divideState do with the field %s, and add it to fieldRules", field.Name())
		if rule == nil {
			continue
		}
		fixture := newFieldFixture(t)
		for shardID, text := range map[uint64]string{firstShardID: rule.target, firstShardID + 1: rule.source} {
			metadata := replaceField(t, fixture.getMetadata(shardID), field, text)
			fixture.machines[shardID] = newMachine(fixture.machines[shardID].tree, metadata, sealedResults{}, SpanRules{})
		}
		requireField := func(shardID uint64, expected string) {
			actual := fixture.getMetadata(shardID)
			require.True(t, proto.Equal(replaceField(t, actual, field, expected), actual),
				"expected %s: %s in shard %d, actual %v", field.Name(), expected, shardID, actual)
		}
		fixture.mergeShards(0)
		requireField(firstShardID, rule.merged)
		fixture.splitTarget(firstShardID + 2)
		fixture.crashAndReopen()
		requireField(firstShardID, rule.parent)
		requireField(firstShardID+2, rule.child)
	}
}

func TestMergeStepIsStampedAboveTheSource(t *testing.T) {
	fixture := newFieldFixture(t)
	fixture.mergeShards(5000)
	assert.EqualValues(t, 5001, fixture.machines[firstShardID].GetState().HighestTimestamp)
}

func TestMergeJoinsSeals(t *testing.T) {
	fixture := newFieldFixture(t)
	makeSpan := func(start, end string) keyspan.Span { return keyspan.Span{Start: []byte(start), End: []byte(end)} }
	for shardID, spans := range map[uint64][]keyspan.Span{
		firstShardID: {makeSpan("a", "b"), makeSpan("k", "m")}, firstShardID + 1: {makeSpan("m", "p"), makeSpan("x", "y")},
	} {
		fixture.machines[shardID].state.Seals = (*sealset.Set)(nil).AddSpans(spans, "name", hlc.Timestamp(shardID))
	}
	fixture.mergeShards(0)
	var actual []string
	for seal := range fixture.machines[firstShardID].GetState().Seals.ListSeals(keyspan.Span{}) {
		actual = append(actual, fmt.Sprintf("%s-%s %d %v", seal.Start, seal.End, seal.Timestamp, seal.ListNames()))
	}
	assert.Equal(t, []string{"a-b 2 [name]", "k-p 3 [name]", "x-y 3 [name]"}, actual)
}
