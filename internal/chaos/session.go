package chaos

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

// session records calls on keys outside the load, for a scenario that shapes its own data. It is
// safe for concurrent use.
type session struct {
	harness  *Harness
	database *workload.ClusterDatabase
	mutex    sync.Mutex
	history  checker.History
}

func (harness *Harness) newSession() *session {
	return &session{harness: harness, database: workload.NewClusterDatabase(harness.Client, harness.Connection)}
}

func (session *session) getTime() time.Duration { return time.Since(session.harness.startTime) }

func (session *session) sendWrite(write *workload.Write) (client.WriteResult, error) {
	return session.sendWriteUntil(session.harness.Context, write)
}

// sendWriteUntil stops retrying when ctx ends.
func (session *session) sendWriteUntil(ctx context.Context, write *workload.Write) (client.WriteResult, error) {
	record := workload.BeginWriteRecord(write)
	record.StartTime = session.getTime()
	result, err := workload.WaitForResult(func(done func(client.WriteResult, error)) {
		session.database.StartWrite(ctx, write, done)
	})
	workload.EndWriteRecord(record, session.getTime(), 0, result, err)
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.history.Writes = append(session.history.Writes, *record)
	return result, err
}

// scanRows reads up to options.Limit rows of span, or all if that is zero, and returns the read timestamp.
func (session *session) scanRows(span client.Span, options client.ScanOptions) (client.Timestamp, error) {
	record := checker.Read{
		StartTime: session.getTime(), Span: checker.Span{Start: string(span.Start), End: string(span.End)},
		IsReverse: options.Reverse, Limit: options.Limit, IsLatest: options.Timestamp == 0, Replica: options.ReplicaNodeID,
	}
	scanner := session.harness.Client.Scan(session.harness.Context, span, options)
	for row, err := range scanner.All() {
		if err != nil {
			return 0, err
		}
		record.Rows = append(record.Rows, checker.Row{Key: string(row.Key), Value: checker.HashValue(row.Value), Timestamp: uint64(row.Timestamp)})
	}
	record.EndTime, record.Timestamp = session.getTime(), uint64(scanner.GetReadTimestamp())
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.history.Reads = append(session.history.Reads, record)
	return scanner.GetReadTimestamp(), nil
}

// checkHistory fails the run if the calls, which have all ended, contradict the model.
func (session *session) checkHistory() checker.Report {
	report := checker.Check(session.history)
	session.harness.reportViolations(report)
	return report
}

// runConcurrently calls action with each index below count, from up to workerCount goroutines,
// and aborts the run at the first error.
func (harness *Harness) runConcurrently(description string, count, workerCount int, action func(index int) error) {
	group, ctx := errgroup.WithContext(harness.Context)
	group.SetLimit(workerCount)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return action(index) })
	}
	harness.RequireNoError(errors.Join(group.Wait(), harness.Context.Err()), description)
}

// transferLeaders makes selectLeader's result the leader of each data shard.
func (harness *Harness) transferLeaders(selectLeader func(*pb.ShardDescriptor) *local.Node) {
	fleet := pb.NewFleetClient(harness.Connection)
	for _, shard := range harness.WaitUntilHealthy().Shards {
		request := &pb.TransferLeaderRequest{ShardId: shard.Route.Shard.Id, NodeId: uint32(selectLeader(shard.Route.Shard).ID)}
		harness.WaitUntil("a leadership is transferred", recoveryTimeout, func() error {
			ctx, cancel := context.WithTimeout(harness.Context, statusTimeout)
			defer cancel()
			_, err := fleet.TransferLeader(ctx, request)
			return err
		})
	}
}
