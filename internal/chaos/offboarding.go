package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/workload"
)

const offboardingWriterCount = 200

func init() {
	registerScenario(Scenario{
		Name: "offboarding", Summary: "A tenant that is purged with a seal, under writes and with a stopped leader, stays empty",
		Run: runOffboarding, HasShortForm: true,
	})
}

func makeOffboardedKey(shardIndex, writer int) []byte {
	return fmt.Appendf(nil, "~offboarded/%d/%03d", shardIndex%3, writer)
}

func runOffboarding(harness *Harness) {
	config := harness.NewClusterConfig()
	config.Load.Rate /= 4
	config.SplitKeys = append(workload.GetSplitKeys(config.Load, config.ShardCount), makeOffboardedKey(1, 0), makeOffboardedKey(2, 0))
	harness.StartClusterWithLoad(config)
	trialCount, removedRowCount := selectSize(harness, 20, 2), 0
	for trial := range trialCount {
		removedRowCount += harness.offboardTenant(trial)
	}
	harness.RecordMetric("trial_count", float64(trialCount))
	harness.ExpectAtLeast("removed_row_count", float64(removedRowCount), float64(trialCount*offboardingWriterCount))
}

// offboardTenant runs one trial, unseals the tenant again, and returns the number of versions that the purge removed.
func (harness *Harness) offboardTenant(trial int) (removedRowCount int) {
	session, tenant := harness.newSession(), client.NewPrefixSpan([]byte("~offboarded/"))
	ctx, cancel := context.WithCancel(harness.Context)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	var commitCount, refusedCount atomic.Int64
	for writer := range offboardingWriterCount {
		writers.Go(func() {
			session.writeUntilSealed(ctx, writer, &commitCount)
			refusedCount.Add(1)
		})
	}
	harness.waitForCount("the writers have committed", commitCount.Load, 2*offboardingWriterCount)

	// The leader stops in the middle of the cross-shard writes that it coordinates.
	leader, _ := harness.FindLeader(makeOffboardedKey(trial, 0))
	stopNodes, restoreNodes := harness.PauseNodes, harness.ResumeNodes
	if trial%2 == 1 {
		stopNodes, restoreNodes = harness.KillNodes, harness.RestartNodes
	}
	harness.PrintProgress("trial %d: offboarding while node %d is stopped", trial, leader.ID)
	stopNodes(leader)
	session.sendSealedPurge(tenant)
	_, err := session.scanRows(tenant, client.ScanOptions{})
	harness.RequireNoError(err, "scan the tenant")
	restoreNodes(leader)
	harness.waitForCount("every writer is refused", refusedCount.Load, offboardingWriterCount)
	harness.WaitUntilHealthy()
	_, err = session.scanRows(tenant, client.ScanOptions{})
	harness.RequireNoError(err, "scan the tenant again")
	for _, read := range session.history.Reads {
		if len(read.Rows) > 0 {
			harness.ReportFailure("the offboarded tenant has %d rows at timestamp %d", len(read.Rows), read.Timestamp)
		}
	}
	harness.RequireNoError(harness.Client.RemoveAllSeals(harness.Context, tenant), "remove the seal")
	return session.checkHistory().RemovedRowCount
}

// writeUntilSealed alternates between posts and conditional edits, which both cross shards.
func (session *session) writeUntilSealed(ctx context.Context, writer int, commitCount *atomic.Int64) {
	var commit client.Timestamp
	for sequence := 0; ctx.Err() == nil; sequence++ {
		value := fmt.Append(nil, sequence)
		write := &workload.Write{Mutations: []workload.Mutation{
			{Key: makeOffboardedKey(writer, writer), Value: value}, {Key: makeOffboardedKey(writer+1, writer), Value: value},
		}}
		if sequence%2 == 1 {
			write.IfTimestamp = commit
		}
		result, err := session.sendWriteUntil(ctx, write)
		if commit = result.CommitTimestamp; err == nil {
			commitCount.Add(1)
		} else if errors.Is(err, client.ErrSealed) {
			return
		}
	}
}

func (session *session) sendSealedPurge(span client.Span) {
	var batch client.Batch
	batch.DeleteRange(span)
	batch.SealSpans()
	record := workload.BeginWriteRecord(&workload.Write{RangeDeletes: []client.Span{span}})
	record.StartTime, record.SealsSpans = session.getTime(), true
	result, err := session.harness.Client.Write(session.harness.Context, &batch)
	session.harness.RequireNoError(err, "purge with a seal")
	workload.EndWriteRecord(record, session.getTime(), 0, result, nil)
	record.CutoffTime = 0
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.history.Writes = append(session.history.Writes, *record)
}
