package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

const resultStaleFence = pb.LoadResult_LOAD_RESULT_STALE_FENCE

// requireFencedReplay answers chunk with expected, runs change, and delivers an abandoned attempt. A live caller then loads the row.
func (scenario *loadScenario) requireFencedReplay(chunk *pb.LoadRequest, expected pb.LoadResult, change func()) {
	scenario.t.Helper()
	chunk.FenceTimestamp = max(chunk.FenceTimestamp, chunk.AsOf)
	scenario.requireOmission(chunk, expected)
	change()
	stale := scenario.requireResults(chunk, resultStaleFence)
	scenario.requireOrigin(0)
	require.Zero(scenario.t, scenario.countCopies(chunk))
	chunk.FenceTimestamp = stale.Timestamp
	scenario.requireResults(chunk, resultLoaded)
}

func TestAbandonedLoadStoresNoRowThatItsCallLeftOut(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"seal is removed": func(scenario *loadScenario) {
			scenario.requireSealChange(scenario.span, false)
			scenario.requireFencedReplay(scenario.makeChunk(oldOrigin), resultSealed, func() { scenario.requireSealChange(scenario.span, true) })
		},
		"seal is removed below a fence from a later shard": func(scenario *loadScenario) {
			scenario.requireSealChange(scenario.span, false)
			chunk := scenario.makeChunk(oldOrigin)
			chunk.FenceTimestamp = chunk.AsOf + uint64(200*time.Millisecond)
			scenario.requireFencedReplay(chunk, resultSealed, func() { scenario.requireSealChange(scenario.span, true) })
		},
		"seal comes and goes between the filter and the log": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			chunk.FenceTimestamp = chunk.AsOf
			scenario.requireResultDespite(chunk, resultStaleFence, func() {
				scenario.requireSealChange(scenario.span, false)
				scenario.requireResults(chunk, resultSealed)
				scenario.requireSealChange(scenario.span, true)
			})
			scenario.requireOrigin(0)
		},
		"present row is purged by age": func(scenario *loadScenario) {
			commit := scenario.putRow()
			scenario.requireFencedReplay(scenario.makePlainChunk(0), resultSuperseded, func() { scenario.purgeRow(commit) })
		},
		"purge of the present row leaves the history": func(scenario *loadScenario) {
			commit := scenario.putRow()
			scenario.requireFencedReplay(scenario.makePlainChunk(0), resultSuperseded, func() { scenario.eraseThrough(scenario.purgeRow(commit)) })
		},
		"changes of other keys leave the fence valid": func(scenario *loadScenario) {
			chunk := scenario.makePlainChunk(0)
			chunk.FenceTimestamp = chunk.AsOf
			scenario.requireSealChange(makeKeySpan(2, 3), false)
			scenario.requireSealChange(makeKeySpan(2, 3), true)
			scenario.purgeKeys(2, 3)
			scenario.requireResults(chunk, resultLoaded)
		},
	})
}

func TestAbandonedLiveRestoreStoresNoRowThatItsCallLeftOut(t *testing.T) {
	source := startSource(t)
	origin, span := source.putRow(), pb.NewSpan(keyspan.FromKey(makeKey(1)))
	base := source.createBackup()
	mistake := source.purgeRow()
	source.requireSealChange(span, false)
	source.waitForLedger()
	request := &pb.RestoreSpanRequest{
		Source:           &pb.RestoreSource{Url: repositoryURL, Span: span, Timestamp: base, UndonePurges: []string{mistake.Id}},
		AllowLostDeletes: true, FenceTimestamp: source.issueFence(source.machines[0], span).Token,
	}
	restoreSpan := func() *pb.RestoreSpanResponse {
		return requireCall(source.scenario, func(gateway *node.Node, done func(*pb.RestoreSpanResponse, *pb.Error)) {
			gateway.Backups.RestoreSpan("", nil, request, done)
		})
	}
	require.EqualValues(t, 1, restoreSpan().ResultCounts[resultSealed])
	source.requireSealChange(span, true)
	stale := restoreSpan()
	require.Zero(t, source.readRow(0))
	require.Equal(t, makeKey(1), stale.ResumeKey)
	request.Source, request.ResumeKey, request.FenceTimestamp = stale.Restore.Source, stale.ResumeKey, source.issueFence(source.machines[0], span).Token
	require.EqualValues(t, 1, restoreSpan().ResultCounts[resultLoaded])
	require.Equal(t, origin, source.readRow(0))
}
