package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// auditTimeout limits an audit, whose replica may be down. A failed audit proves nothing and is ignored.
	auditTimeout        = time.Second
	auditPageRowCount   = 200
	verifyPageRowCount  = 1000
	verifyingScanCount  = 16
	maxAuditTargetDraws = 1000
)

// WaitForResult turns a method of Database into a blocking call.
func WaitForResult[Result any](start func(done func(Result, error))) (result Result, err error) {
	finished := make(chan struct{})
	start(func(value Result, failure error) {
		result, err = value, failure
		close(finished)
	})
	<-finished
	return result, err
}

func (runner *Runner) scanPage(ctx context.Context, owner *tenant, span client.Span, options client.ScanOptions) (client.Page, error) {
	recorded := runner.recorder.beginRead(owner, span, options)
	page, err := WaitForResult(func(done func(client.Page, error)) { runner.database.StartScan(ctx, span, options, done) })
	if recorded.element != nil {
		runner.recorder.endRead(recorded, page, err)
	}
	return page, err
}

func (runner *Runner) auditKey(ctx context.Context, owner *tenant, key []byte, options client.ScanOptions) {
	recorded := runner.recorder.beginRead(owner, client.NewSpan(key, keyspan.GetSuccessor(key)), options)
	result, err := WaitForResult(func(done func(client.GetResult, error)) {
		runner.database.StartGet(ctx, key, client.ReadOptions{Timestamp: options.Timestamp, ReplicaNodeID: options.ReplicaNodeID}, done)
	})
	if recorded.element != nil {
		runner.recorder.endRead(recorded, convertToPage(result), err)
	}
}

// runAudits reads what the profile does not: index rows, single keys, spans that cross shards,
// earlier timestamps and named replicas.
func (runner *Runner) runAudits(ctx context.Context) {
	type pastTimestamp struct {
		timestamp client.Timestamp
		time      time.Time
	}
	var history []pastTimestamp
	random := runner.auditRandom
	for SleepFor(ctx, runner.config.AuditInterval) == nil {
		target := &runner.population.hottest.channels[0]
		for range maxAuditTargetDraws {
			if drawn := runner.population.drawChannel(random); runner.recorder.isChecked(runner.population.getTenant(drawn)) {
				target = drawn
				break
			}
		}
		for len(history) > 0 && time.Since(history[0].time) > runner.config.AuditHistory {
			history = history[1:]
		}
		if commit := runner.population.hottest.channels[0].lastCommit.Load(); commit != 0 {
			history = append(history, pastTimestamp{client.Timestamp(commit), time.Now()})
		}

		// The span runs from the channel's newest messages to either end of the tenant.
		owner := runner.population.getTenant(target)
		key := runner.config.appendRowKey(nil, target, kindMessage, target.lastSequence.Load())
		span := newTupleSpan(owner.key)
		options := client.ScanOptions{Limit: auditPageRowCount, Reverse: random.IntN(2) == 0}
		if options.Reverse {
			span.End = newTupleSpan(appendChannelKey(nil, target)).End
		} else {
			span.Start = key
		}
		auditContext, cancel := context.WithTimeout(ctx, auditTimeout)
		if len(history) > 0 && random.IntN(4) > 0 {
			options.Timestamp = history[random.IntN(len(history))].timestamp
		}
		if replicas := runner.database.ListReplicas(auditContext, span); len(replicas) > 0 && random.IntN(4) > 0 {
			options.ReplicaNodeID = replicas[random.IntN(len(replicas))]
		}
		runner.auditKey(auditContext, owner, key, options)
		_, _ = runner.scanPage(auditContext, owner, span, options)
		cancel()
	}
}

// offerCrossShardWrite offers the write's highest key, which is not on its home shard, for an audit.
func (runner *Runner) offerCrossShardWrite(mutations []Mutation) {
	highest := slices.MaxFunc(mutations, func(left, right Mutation) int { return bytes.Compare(left.Key, right.Key) })
	if runner.recorder.isChecked(runner.population.findTenant(highest.Key)) {
		select {
		case runner.crossShardKeys <- bytes.Clone(highest.Key):
		default:
		}
	}
}

// auditCrossShardWrites reads a key at the current time while its two-phase commit runs. The profile's
// own reads almost never arrive between a decision and its application.
func (runner *Runner) auditCrossShardWrites(ctx context.Context) {
	const readCount = 4
	for SleepFor(ctx, runner.config.AuditInterval) == nil {
		select {
		case key := <-runner.crossShardKeys:
			auditContext, cancel := context.WithTimeout(ctx, auditTimeout)
			for range readCount {
				runner.auditKey(auditContext, runner.population.findTenant(key), key, client.ScanOptions{Timestamp: client.NewTimestamp(time.Now())})
			}
			cancel()
		case <-ctx.Done():
		}
	}
}

// VerifyOptions selects the state that VerifyRows reads.
type VerifyOptions struct {
	// Timestamp must be within Config.AuditHistory. If it is zero, each tenant is read at its latest state.
	Timestamp client.Timestamp
	// ReadsEveryReplica repeats each tenant's scan on each of its replicas, at the same timestamp.
	ReadsEveryReplica bool
	// If Deadline is not zero, no page is begun after it. The hottest tenant comes first.
	Deadline time.Time
}

// VerifyRows passes every row of the checked tenants to the checker, and returns how many it read.
// An error means that a scan failed; violations appear in the checker's report.
func (runner *Runner) VerifyRows(ctx context.Context, options VerifyOptions) (int, error) {
	runner.recorder.verifyingCount.Add(1)
	defer runner.recorder.verifyingCount.Add(-1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(verifyingScanCount)
	var rowCount atomic.Int64
	hasTime := func() bool { return options.Deadline.IsZero() || time.Now().Before(options.Deadline) }
	byRank := func(left, right *tenant) int { return cmp.Compare(left.checkRank, right.checkRank) }
	for _, owner := range slices.SortedFunc(slices.Values(runner.population.ownTenants), byRank) {
		if !owner.isWritten.Load() || !runner.recorder.isChecked(owner) || ctx.Err() != nil || !hasTime() {
			continue
		}
		group.Go(func() error {
			replicas := []uint32{0}
			if options.ReadsEveryReplica {
				replicas = append(replicas, runner.database.ListReplicas(ctx, newTupleSpan(owner.key))...)
			}
			scanOptions := client.ScanOptions{Timestamp: options.Timestamp, Limit: verifyPageRowCount}
			for _, scanOptions.ReplicaNodeID = range replicas {
				for page := (client.Page{Remaining: newTupleSpan(owner.key), HasMore: true}); page.HasMore && hasTime(); {
					var err error
					page, err = runner.verifyPage(ctx, owner, page.Remaining, scanOptions)
					if scanOptions.ReplicaNodeID != 0 && errors.Is(err, client.ErrInvalidArgument) {
						break // The replica has moved to another node.
					} else if err != nil {
						return fmt.Errorf("scan tenant %q at timestamp %d on replica %d: %w", owner.key, scanOptions.Timestamp, scanOptions.ReplicaNodeID, err)
					}
					scanOptions.Timestamp = page.ReadTimestamp
					rowCount.Add(int64(len(page.Rows)))
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return int(rowCount.Load()), err
}

// verifyPage is scanPage for a read that must be checked, so it waits for the checker and repeats a refusal.
func (runner *Runner) verifyPage(ctx context.Context, owner *tenant, span client.Span, options client.ScanOptions) (client.Page, error) {
	const maxAttemptCount, retryDelay = 60, time.Second
	for attemptCount := 1; ; attemptCount++ {
		runner.recorder.waitForBacklog(ctx)
		page, err := runner.scanPage(ctx, owner, span, options)
		if !errors.Is(err, client.ErrOverloaded) || attemptCount == maxAttemptCount || SleepFor(ctx, retryDelay) != nil {
			return page, err
		}
	}
}

// GetHottestTenant returns the span of the tenant with the most traffic, which is always checked.
func (runner *Runner) GetHottestTenant() client.Span {
	return newTupleSpan(runner.population.hottest.key)
}

// GetHottestChannel returns the span of the channel with the most traffic.
func (runner *Runner) GetHottestChannel() client.Span {
	return newTupleSpan(appendChannelKey(nil, &runner.population.hottest.channels[0]))
}

// DeleteRange sends a checked range delete of span, which lies within one of the run's tenants.
// A zero cutoff selects the default.
func (runner *Runner) DeleteRange(ctx context.Context, span client.Span, cutoff client.Timestamp) (client.WriteResult, error) {
	purge := &request{tenant: runner.population.findTenant(span.Start), write: Write{RangeDeletes: []client.Span{span}, Cutoff: cutoff}}
	recorded := runner.recorder.beginWrite(purge)
	result, err := WaitForResult(func(done func(client.WriteResult, error)) { runner.database.StartWrite(ctx, &purge.write, done) })
	if recorded.element != nil {
		runner.recorder.endWrite(recorded, result, err)
	}
	return result, err
}

// SleepFor waits for duration, or returns the error of ctx if that ends first.
func SleepFor(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-timer.C:
		return nil
	}
}
