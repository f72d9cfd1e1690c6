package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// temporaryJobDelay spares a short load its job, which every shard of the span has to log twice.
	temporaryJobDelay = 500 * time.Millisecond
	// temporaryJobDuration is how long the job outlasts a killed command.
	temporaryJobDuration = 10 * time.Minute
	jobRenewalInterval   = 2 * time.Minute
	jobRetryInterval     = 5 * time.Second
	maxTemporaryJobCount = 8
)

// GetHull returns the smallest span that contains spans, of which there is at least one.
func GetHull(spans []keyspan.Span) keyspan.Span {
	merged := keyspan.Merge(spans)
	return keyspan.Span{Start: merged[0].Start, End: merged[len(merged)-1].End}
}

// StartTemporaryJobs keeps the point deletes after asOf in the user's part of spans, until endJobs is called.
// No outcome depends on that: without a job, a load that outlasts the history is refused.
func (importer *Importer) StartTemporaryJobs(ctx context.Context, spans []keyspan.Span, asOf client.Timestamp) (endJobs func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	hull, jobCount := GetHull(spans), 0
	for _, visible := range importer.listVisibleSpans() {
		if visible.Overlaps(hull) && jobCount < maxTemporaryJobCount {
			jobCount++
			group.Go(func() { importer.maintainJob(ctx, convertSpan(visible.Intersect(hull)), asOf) })
		}
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// maintainJob creates and renews one job until ctx ends, and then ends it.
func (importer *Importer) maintainJob(ctx context.Context, span client.Span, asOf client.Timestamp) {
	name, mayExist := "import-"+strings.ToLower(rand.Text()[:8]), false
	for delay := temporaryJobDelay; waitForDelay(ctx, delay); {
		_, err := importer.Cluster.CreateLoadJob(ctx, name, span, client.LoadJobOptions{AsOf: asOf, Duration: temporaryJobDuration})
		isRefused := errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrInvalidArgument)
		delay, mayExist = jobRenewalInterval, mayExist || !isRefused
		if err != nil && !isRefused {
			delay = jobRetryInterval
		}
	}
	if !mayExist {
		return
	}
	// The fence of this call keeps a creation that is still in flight from following it.
	_, err := importer.Cluster.EndLoadJob(context.WithoutCancel(ctx), name)
	if err != nil {
		importer.PrintNotice("The job %s may remain for up to %s: %v", name, temporaryJobDuration, err)
	}
}

// waitForDelay reports whether delay has passed before ctx ended.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
