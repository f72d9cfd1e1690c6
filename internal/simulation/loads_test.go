package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/load"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// makePlainChunk is makeChunk for a file without an as-of time.
func (scenario *loadScenario) makePlainChunk(origin uint64) *pb.LoadRequest {
	chunk := scenario.makeChunk(origin)
	chunk.FillsAbsentKeys = true
	return chunk
}

func TestLoadWithoutAsOfTime(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"fills only absent keys": func(scenario *loadScenario) {
			scenario.eraseThrough(scenario.purgeKeys(2, 3).CommitTimestamp)
			chunk := scenario.makePlainChunk(0)
			scenario.requireResults(chunk, resultLoaded)
			scenario.requireOmission(scenario.makePlainChunk(0), resultSuperseded)
			scenario.requireOrigin(chunk.AsOf)
		},
		"stops at a point delete, known or forgotten": func(scenario *loadScenario) {
			commit := scenario.deleteRow()
			chunk := scenario.makePlainChunk(0)
			scenario.requireRefusal(chunk, codeNeedsAsOf)
			chunk.OmitsCoveredRows = true
			scenario.requireOmission(chunk, resultDeleted)
			scenario.eraseThrough(commit)
			scenario.requireRefusal(scenario.makePlainChunk(0), codeLostDeletes)
			scenario.key = makeKey(9) // Its shard has had no deletion.
			scenario.requireResults(scenario.makePlainChunk(0), resultLoaded)
		},
		"stops at a tombstone, a receipt and an expired receipt": func(scenario *loadScenario) {
			commit := scenario.purgeRow(oldOrigin)
			scenario.requireRefusal(scenario.makePlainChunk(0), codeNeedsAsOf)
			scenario.eraseThrough(commit)
			scenario.requireRefusal(scenario.makePlainChunk(0), codeNeedsAsOf)
			scenario.setReceiptRetention(scenario.machines[0], 1)
			scenario.runFor(2 * scenario.erasureDeadline)
			scenario.requireRefusal(scenario.makePlainChunk(0), codeNeedsAsOf)
		},
		"compares only the row's own timestamp with a cutoff": func(scenario *loadScenario) {
			commit := scenario.purgeRow(oldOrigin)
			scenario.requireRefusal(scenario.makePlainChunk(oldOrigin), codeNeedsAsOf)
			scenario.requireRefusal(scenario.makePlainChunk(commit+uint64(time.Hour)), codeNeedsAsOf)
			chunk := scenario.makePlainChunk(0)
			chunk.DefaultOrigin = oldOrigin + 1
			scenario.requireRefusal(chunk, codeNeedsAsOf)
			scenario.requireResults(scenario.makePlainChunk(oldOrigin+1), resultLoaded)
		},
	})
}

func TestLoadWithUndo(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"keeps a later purge until that is undone too": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			scenario.purgeRow(0)
			scenario.purgeRow(0)
			scenario.purgeKeys(8, 9)
			chunk.UndonePurgeIds = scenario.undoPurge(0)
			scenario.requireOmission(chunk, resultPurged)
			scenario.undoPurge(1)
			scenario.undoPurge(2)
			chunk.UndonePurgeIds = scenario.undoPurge(0)
			require.Equal(scenario.t, scenario.history.purgeIDs[:2], chunk.UndonePurgeIds)
			scenario.requireResults(chunk, resultLoaded)
		},
		"restores the row of a named point delete": func(scenario *loadScenario) {
			older := scenario.makeChunk(oldOrigin + 1)
			scenario.deleteRow()
			chunk := scenario.makeChunk(oldOrigin)
			scenario.deleteRowByName()
			scenario.requireOmission(chunk, resultDeleted)
			older.UndonePurgeIds = scenario.undoPurge(0)
			scenario.requireOmission(older, resultDeleted)
			chunk.UndonePurgeIds = older.UndonePurgeIds
			scenario.requireResults(chunk, resultLoaded)
		},
		"is needed for a named point delete that has left the history": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			scenario.eraseThrough(scenario.deleteRowByName())
			chunk.AllowLostDeletes = true
			scenario.requireOmission(chunk, resultPurged)
			chunk.UndonePurgeIds = scenario.undoPurge(0)
			scenario.requireResults(chunk, resultLoaded)
		},
	})
}

func TestLoadOfChunks(t *testing.T) {
	runLoadScenarios(t, map[string]func(*loadScenario){
		"omits sealed keys": func(scenario *loadScenario) {
			scenario.requireResultDespite(scenario.makeChunk(oldOrigin), resultSealed, func() {
				scenario.requireSealChange(scenario.span, false)
			})
			scenario.requireOmission(scenario.makeChunk(oldOrigin), resultSealed)
		},
		"logs no key that a split has taken": func(scenario *loadScenario) {
			chunk := scenario.makeChunkOfJob()
			_, resume := scenario.filterChunk(chunk)
			scenario.splitAt(1)
			_, failure := resume()
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_WRONG_SHARD, failure.GetCode())
			require.Zero(scenario.t, scenario.countCopies(chunk))
			scenario.requireResults(chunk, resultLoaded)
		},
		"reports each row of several shards and tasks": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(0)
			chunk.Rows = nil
			for index := range 3000 {
				key := fmt.Appendf(makeKey(index/1500*9), "/%04d", index)
				chunk.Rows = append(chunk.Rows, &pb.Row{Key: key, Value: scenario.drawValue()})
			}
			expected := slices.Repeat([]pb.LoadResult{resultLoaded}, len(chunk.Rows))
			expected[1400], expected[2999] = resultDeleted, resultPurged
			scenario.commitWrite(&pb.WriteRequest{
				Mutations:    []*pb.Mutation{{Key: chunk.Rows[1400].Key, Delete: true}},
				RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromKey(chunk.Rows[2999].Key))},
			})
			scenario.requireResults(chunk, expected...)
		},
		"refuses an as-of time in the future": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			chunk.AsOf += uint64(time.Hour)
			scenario.requireRefusal(chunk, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		},
		"needs the user's permission on the leader": func(scenario *loadScenario) {
			chunk, gateway := scenario.makeChunk(oldOrigin), scenario.machines[0]
			failure := scenario.waitForCall(func(done func(*pb.Error)) {
				gateway.process.Post(func() {
					gateway.node.Coordinator.LoadRows(chunk, "unknown", func(_ *pb.LoadResponse, failure *pb.Error) { done(failure) })
				})
			})
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, failure.GetCode())
			require.Zero(scenario.t, scenario.countCopies(chunk))
		},
		"applies an inherited receipt that has no tombstone": func(scenario *loadScenario) {
			chunk := scenario.makeChunk(oldOrigin)
			receipt := &shardpb.Receipt{Spans: []*pb.Span{scenario.span}, Cutoff: chunk.AsOf, CommitTimestamp: chunk.AsOf + 1}
			encoded, err := receipt.MarshalVT()
			require.NoError(scenario.t, err)
			partID := receipt.GetPurgeID() + "/0000"
			rows := []*pb.Mutation{
				{Key: []byte("purge/receipt/" + partID), Value: encoded},
				{Key: []byte("purge/span//" + partID), Value: shardpb.MustMarshal(scenario.span)},
			}
			_, err = scenario.serveSystemRequest(scenario.machines[0], &pb.Request{Write: &pb.WriteRequest{Mutations: rows}})
			require.NoError(scenario.t, err)
			actual, _ := scenario.startOnLeader(chunk, func(options *load.Options) { options.HasPredecessor = true })()
			require.Equal(scenario.t, resultPurged, actual)
			scenario.history.loads = nil // The checker knows no such purge, and requires that no read returns the row.
		},
		"gives origins to preconditions, filters and version scans": func(scenario *loadScenario) {
			t, gateway, chunk := scenario.t, scenario.machines[0], scenario.makeChunk(oldOrigin)
			commit := scenario.requireResults(chunk, resultLoaded).Timestamp
			for rowCount, after := range []uint64{oldOrigin, oldOrigin - 1} {
				response := scenario.serveOnGateway(gateway, &pb.Request{Scan: &pb.ScanRequest{Span: scenario.span, WrittenAfter: after}})
				require.EqualValues(t, rowCount, response.Scan.RowCount)
			}
			edit := scenario.makePut(1)
			edit.Precondition = &pb.Precondition{Key: scenario.key, IfTimestamp: commit}
			require.Equal(t, oldOrigin, scenario.tryWrite(edit).GetTimestamp())
			edit = scenario.makePut(1)
			edit.Precondition = &pb.Precondition{Key: scenario.key, IfTimestamp: oldOrigin}
			scan := &pb.ScanVersionsRequest{Span: scenario.span, StartTimestamp: chunk.AsOf, ReadTimestamp: scenario.commitWrite(edit)}
			var versions []*pb.Version
			require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
				gateway.process.Post(func() {
					gateway.node.Coordinator.ScanVersions("", scan, func(page *pb.ScanVersionsResponse, failure *pb.Error) {
						versions = page.GetVersions()
						done(failure)
					})
				})
			}))
			require.Len(t, versions, 2)
			require.Equal(t, []uint64{oldOrigin, commit, scan.ReadTimestamp},
				[]uint64{versions[1].Timestamp, versions[1].LoadedTimestamp, versions[1].OverwrittenTimestamp})
		},
		"needs no directory within the history": func(scenario *loadScenario) {
			scenario.eraseThrough(scenario.purgeRow(0))
			scenario.dropShardMessages(identity.DirectoryShardID)
			scenario.runFor(5 * time.Second)
			scenario.requireResults(scenario.makeChunk(oldOrigin), resultLoaded)
		},
	})
}

func (scenario *loadScenario) listJobs() []*pb.LoadJob {
	jobs, failure := callPurges(scenario.scenario, scenario.machines[0], func(service *purge.Service, done func([]*pb.LoadJob, *pb.Error)) {
		service.Holds.ListLoadJobs(done)
	})
	require.Nil(scenario.t, failure)
	return jobs
}

func (scenario *loadScenario) endJob(refusal *pb.Error) (*pb.LoadJob, *pb.Error) {
	return callPurges(scenario.scenario, scenario.machines[0], func(service *purge.Service, done func(*pb.LoadJob, *pb.Error)) {
		service.Holds.EndLoadJob(&pb.EndLoadJobRequest{Name: "job"}, "", func(*pb.LoadJob) *pb.Error { return refusal }, done)
	})
}

func TestLoadJob(t *testing.T) {
	const denied = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	runLoadScenarios(t, map[string]func(*loadScenario){
		"releases its point deletes when it ends": func(scenario *loadScenario) {
			t, chunk := scenario.t, scenario.makeChunkOfJob()
			_, failure := scenario.endJob(pb.NewError(denied, "another user's job"))
			require.Equal(t, denied, failure.GetCode())
			scenario.eraseThrough(scenario.deleteRow())
			scenario.requireOmission(chunk, resultDeleted)
			for _, expected := range []uint64{chunk.AsOf, 0} {
				ended, failure := scenario.endJob(nil)
				require.Nil(t, failure)
				require.Equal(t, expected, ended.GetAsOf())
			}
			scenario.runFor(5 * time.Second)
			scenario.requireRefusal(chunk, codeLostDeletes)
		},
		"is renewed, and expires": func(scenario *loadScenario) {
			t, request := scenario.t, &pb.CreateLoadJobRequest{Name: "job", Span: scenario.span, DurationSeconds: 3}
			created, _ := scenario.tryCreateJob(request, hold.LoadJobOwner{})
			scenario.runFor(2 * time.Second)
			renewed, _ := scenario.tryCreateJob(request, hold.LoadJobOwner{})
			require.Equal(t, created.AsOf, renewed.AsOf)
			wider := &pb.CreateLoadJobRequest{Name: "job", Span: pb.NewSpan(keyspan.Span{})}
			_, failure := scenario.tryCreateJob(wider, hold.LoadJobOwner{})
			require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
			scenario.runFor(2 * time.Second)
			require.Len(t, scenario.listJobs(), 1)
			scenario.runFor(2 * time.Second)
			require.Empty(t, scenario.listJobs())
		},
		"needs the hold permission to outlast the erasure deadline": func(scenario *loadScenario) {
			t, owner := scenario.t, hold.LoadJobOwner{Principal: "alice", HasQuota: true}
			_, failure := scenario.tryCreateJob(&pb.CreateLoadJobRequest{Name: "job", Span: scenario.span, DurationSeconds: 21}, owner)
			require.Equal(t, denied, failure.GetCode())
			request := &pb.CreateLoadJobRequest{Name: "job", Span: scenario.span}
			for range 2 {
				job, _ := scenario.tryCreateJob(request, owner)
				require.Equal(t, job.AsOf+uint64(scenario.erasureDeadline), job.ExpirationTimestamp)
				scenario.runFor(time.Second)
			}
			_, failure = scenario.tryCreateJob(request, hold.LoadJobOwner{Principal: "bob"})
			require.Equal(t, denied, failure.GetCode())
		},
		"leaves space for other users": func(scenario *loadScenario) {
			request := &pb.CreateLoadJobRequest{Span: pb.NewSpan(keyspan.FromKey(make([]byte, 2000)))}
			var failure *pb.Error
			for index := 0; failure == nil; index++ {
				request = &pb.CreateLoadJobRequest{Name: fmt.Sprint(index), Span: request.Span}
				_, failure = scenario.tryCreateJob(request, hold.LoadJobOwner{Principal: "alice", HasQuota: true})
			}
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
			_, failure = scenario.tryCreateJob(request, hold.LoadJobOwner{Principal: "bob", HasQuota: true})
			require.Nil(scenario.t, failure)
		},
	})
}
