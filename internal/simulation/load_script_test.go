package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/load"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/inspection"
)

const (
	resultLoaded     = pb.LoadResult_LOAD_RESULT_LOADED
	resultSuperseded = pb.LoadResult_LOAD_RESULT_SUPERSEDED
	resultDeleted    = pb.LoadResult_LOAD_RESULT_DELETED
	resultPurged     = pb.LoadResult_LOAD_RESULT_PURGED
	resultSealed     = pb.LoadResult_LOAD_RESULT_SEALED

	codeLostDeletes = pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD
	codeNeedsAsOf   = pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED

	// oldOrigin is in 2014.
	oldOrigin uint64 = 1_400_000_000_000_000_000
)

// loadScenario has two shards and a short history. Its steps concern key, which lies in firstShard.
type loadScenario struct {
	*scenario
	key  []byte
	span *pb.Span
}

// runLoadScenarios runs each script on its own cluster. The checker and the search for erased values judge them too.
func runLoadScenarios(t *testing.T, scripts map[string]func(*loadScenario)) {
	t.Parallel()
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			started := startScenario(t, 1, func(parameters *parameters) {
				parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 2, 2*time.Second, 20*time.Second
			})
			started.clients = []*client{started.client}
			script(&loadScenario{started, makeKey(1), pb.NewSpan(keyspan.FromKey(makeKey(1)))})
			require.Nil(t, started.tryScan())
			require.NoError(t, started.finish().Err)
		})
	}
}

// makeChunk returns a load of one new row, as of the present.
func (scenario *loadScenario) makeChunk(origin uint64) *pb.LoadRequest {
	rows := []*pb.Row{{Key: scenario.key, Value: scenario.drawValue(), Timestamp: origin}}
	return &pb.LoadRequest{Rows: rows, AsOf: scenario.requireCutoff(scenario.machines[0])}
}

func (scenario *loadScenario) tryCreateJob(request *pb.CreateLoadJobRequest, owner hold.LoadJobOwner) (job *pb.LoadJob, _ *pb.Error) {
	failure := scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.createLoadJob(request, owner, func(created *pb.LoadJob, failure *pb.Error) { job = created; done(failure) })
	})
	return job, failure
}

// makeChunkOfJob is makeChunk with the as-of time of a new job called "job".
func (scenario *loadScenario) makeChunkOfJob() *pb.LoadRequest {
	job, failure := scenario.tryCreateJob(&pb.CreateLoadJobRequest{Name: "job", Span: scenario.span}, hold.LoadJobOwner{MayHold: true})
	require.Nil(scenario.t, failure)
	chunk := scenario.makeChunk(oldOrigin)
	chunk.AsOf = job.AsOf
	return chunk
}

func (scenario *loadScenario) tryLoad(chunk *pb.LoadRequest) (response *pb.LoadResponse, _ *pb.Error) {
	failure := scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.runRowLoad(chunk, func(returned *pb.LoadResponse, failure *pb.Error) { response = returned; done(failure) })
	})
	return response, failure
}

func (scenario *loadScenario) requireResults(chunk *pb.LoadRequest, expected ...pb.LoadResult) *pb.LoadResponse {
	scenario.t.Helper()
	response, failure := scenario.tryLoad(chunk)
	require.Nil(scenario.t, failure)
	require.Equal(scenario.t, expected, response.Results)
	return response
}

// requireOmission also requires that the row's value has reached no disk.
func (scenario *loadScenario) requireOmission(chunk *pb.LoadRequest, expected pb.LoadResult) {
	scenario.t.Helper()
	scenario.requireResults(chunk, expected)
	require.Zero(scenario.t, scenario.countCopies(chunk))
}

func (scenario *loadScenario) requireRefusal(chunk *pb.LoadRequest, expected pb.ErrorCode) {
	scenario.t.Helper()
	_, failure := scenario.tryLoad(chunk)
	require.Equal(scenario.t, expected, failure.GetCode(), failure)
	require.Zero(scenario.t, scenario.countCopies(chunk))
}

func (scenario *loadScenario) countCopies(chunk *pb.LoadRequest) int {
	return scenario.countNodesWithValue(&pb.WriteRequest{Mutations: []*pb.Mutation{{Value: chunk.Rows[0].Value}}})
}

// requireOrigin takes zero for an absent key.
func (scenario *loadScenario) requireOrigin(expected uint64) {
	scenario.t.Helper()
	var actual uint64
	for _, row := range scenario.scanSpan(scenario.span) {
		actual = row.Timestamp
	}
	require.Equal(scenario.t, expected, actual)
}

func (scenario *loadScenario) commitWrite(write *pb.WriteRequest) (commit uint64) {
	require.Nil(scenario.t, scenario.tryWrite(write))
	return scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit
}

func (scenario *loadScenario) putRow() (commit uint64) {
	return scenario.commitWrite(scenario.makePut(1))
}

func (scenario *loadScenario) deleteRow() (commit uint64) {
	return scenario.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: scenario.key, Delete: true}}})
}

func (scenario *loadScenario) deleteRowByName() (commit uint64) {
	mutations := []*pb.Mutation{{Key: scenario.key, Delete: true}}
	return scenario.commitWrite(&pb.WriteRequest{Mutations: mutations, Purge: &pb.PurgeOptions{Name: "request"}})
}

// purgeRow takes zero for the default cutoff.
func (scenario *loadScenario) purgeRow(cutoff uint64) (commit uint64) {
	return scenario.commitWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{scenario.span}, Cutoff: cutoff})
}

// undoPurge marks the acknowledged purge with the given index.
func (scenario *loadScenario) undoPurge(index int) (undoneIDs []string) {
	scenario.requireSuccess("the undone mark", func(done func(*pb.Error)) {
		scenario.markUndone(scenario.history.purgeIDs[index], func(ids []string, failure *pb.Error) { undoneIDs = ids; done(failure) })
	})
	return undoneIDs
}

func (scenario *loadScenario) eraseThrough(commit uint64) {
	scenario.waitUntilErased(hlc.Timestamp(commit))
}

// pausedReplicas delays the first proposal of a load.
type pausedReplicas struct {
	load.Replicas
	command *shardpb.Load
	propose func()
}

func (replicas *pausedReplicas) ProposeLoad(id identity.ShardID, command *shardpb.Load, done func(shard.Result)) {
	if replicas.propose != nil {
		replicas.Replicas.ProposeLoad(id, command, done)
		return
	}
	replicas.command, replicas.propose = command, func() { replicas.Replicas.ProposeLoad(id, command, done) }
}

// startOnLeader loads chunk with its own service on the leader of firstShard. configure changes that service's options.
func (scenario *loadScenario) startOnLeader(chunk *pb.LoadRequest, configure func(*load.Options)) (wait func() (pb.LoadResult, *pb.Error)) {
	leader := scenario.listVoters()[0]
	options := load.Options{
		Replicas: loadReplicas{leader.node.Store, leader.node.Store.Inspector},
		Receipts: leader.node.Purges.Receipts, WaitForReceipts: leader.node.Coordinator.WaitForReceipts,
		Authorize: func(identity.ShardID, string, *pb.LoadRequest) *pb.Error { return nil },
	}
	configure(&options)
	var result pb.LoadResult
	var failure *pb.Error
	recordEnd := scenario.recordRowLoad(chunk)
	leader.process.Post(func() {
		load.New(options).LoadIntoShard(firstShard, chunk, "", func(response *pb.LoadResponse, returned *pb.Error) {
			recordEnd(response, returned)
			failure = returned
			if failure == nil {
				result = response.Results[0]
			}
		})
	})
	return func() (pb.LoadResult, *pb.Error) {
		scenario.requireCondition(func() bool { return result != pb.LoadResult_LOAD_RESULT_UNSPECIFIED || failure != nil })
		return result, failure
	}
}

// filterChunk runs a load until its leader would log the row. The function resume runs the rest.
func (scenario *loadScenario) filterChunk(chunk *pb.LoadRequest) (command *shardpb.Load, resume func() (pb.LoadResult, *pb.Error)) {
	paused, leader := new(pausedReplicas), scenario.listVoters()[0]
	wait := scenario.startOnLeader(chunk, func(options *load.Options) { paused.Replicas, options.Replicas = options.Replicas, paused })
	scenario.requireCondition(func() bool { return paused.propose != nil })
	return paused.command, func() (pb.LoadResult, *pb.Error) {
		leader.process.Post(paused.propose)
		return wait()
	}
}

// requireResultDespite calls interleave between the filter of chunk and its proposal.
func (scenario *loadScenario) requireResultDespite(chunk *pb.LoadRequest, expected pb.LoadResult, interleave func()) {
	scenario.t.Helper()
	_, resume := scenario.filterChunk(chunk)
	interleave()
	actual, failure := resume()
	require.Nil(scenario.t, failure)
	require.Equal(scenario.t, expected, actual)
}

// applyUnchecked logs command without the leader's checks, and reports whether the shard has stored its row.
func (scenario *loadScenario) applyUnchecked(command *shardpb.Load) (isLoaded bool) {
	leader := scenario.listVoters()[0]
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		leader.process.Post(func() {
			leader.node.Store.Propose(firstShard, &shardpb.Command{Kind: &shardpb.Command_Load{Load: command}}, func(result shard.Result) {
				isLoaded = result.Error == nil && result.IsLoaded[0]
				done(result.Error)
			})
		})
	}))
	return isLoaded
}

// loadReplicas implements load.Replicas.
type loadReplicas struct {
	*store.Store
	*inspection.Inspector
}
