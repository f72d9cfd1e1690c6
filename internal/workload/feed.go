package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/wilvane/tidemark/client"
)

const (
	maxFeedCount = 100_000
	// feedStripeCount bounds the histograms of many feeds.
	feedStripeCount = 64
)

// FeedReport describes the change feeds of a run. A lag is the generator's clock less a timestamp.
type FeedReport struct {
	FeedCount       int     `json:"feed_count"`
	EventsPerSecond float64 `json:"events_per_second"`
	BytesPerSecond  float64 `json:"bytes_per_second"`
	EventLagP50Ms   float64 `json:"event_lag_p50_ms"`
	EventLagP99Ms   float64 `json:"event_lag_p99_ms"`
	// The resolved lag is the age of a resolved timestamp when the next one arrives.
	ResolvedLagP99Ms float64 `json:"resolved_lag_p99_ms"`
	ResolvedLagMaxMs float64 `json:"resolved_lag_max_ms"`
}

// String returns the report as one line.
func (report *FeedReport) String() string {
	return fmt.Sprintf("%d feeds, %.0f events/s, %.1f MB/s, event lag p50 %.0f p99 %.0f ms, resolved lag p99 %.0f max %.0f ms",
		report.FeedCount, report.EventsPerSecond, report.BytesPerSecond/1e6, report.EventLagP50Ms, report.EventLagP99Ms,
		report.ResolvedLagP99Ms, report.ResolvedLagMaxMs)
}

// feedStripe has the counters of some feeds.
type feedStripe struct {
	mutex                   sync.Mutex
	eventLags, resolvedLags *hdrhistogram.Histogram
	byteCount               int
	err                     error
}

func (stripe *feedStripe) recordLag(histogram *hdrhistogram.Histogram, timestamp client.Timestamp, byteCount int) {
	lag := min(max(time.Since(timestamp.ToTime()), 0), maxLatency)
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	stripe.byteCount += byteCount
	_ = histogram.RecordValue(lag.Microseconds()) // The value is in range.
}

// feedConsumers consumes and measures the feeds of a run.
type feedConsumers struct {
	stripes     [feedStripeCount]feedStripe
	feedCount   int
	isMeasuring atomic.Bool
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
}

// listFeedSpans returns the generator's partitions of all keys, and its random channels.
func (runner *Runner) listFeedSpans() (spans []client.Span) {
	config, channels := runner.config, runner.population.channels
	if config.FeedPartitionCount > 0 {
		all := GetSpan()
		bounds := slices.Concat([][]byte{all.Start}, GetSplitKeys(config, config.FeedPartitionCount), [][]byte{all.End})
		for index := config.GeneratorIndex; index < len(bounds)-1; index += config.GeneratorCount {
			spans = append(spans, client.NewSpan(bounds[index], bounds[index+1]))
		}
	}
	random := rand.New(rand.NewPCG(config.Seed, uint64(config.GeneratorIndex)))
	for index := config.GeneratorIndex; index < config.ChannelFeedCount; index += config.GeneratorCount {
		spans = append(spans, newTupleSpan(appendChannelKey(nil, &channels[random.IntN(len(channels))])))
	}
	return spans
}

func (runner *Runner) startFeeds(ctx context.Context, database Database) (*feedConsumers, error) {
	spans := runner.listFeedSpans()
	cluster, isCluster := database.(*ClusterDatabase)
	if len(spans) > 0 && !isCluster {
		return nil, fmt.Errorf("a %T has no change feed", database)
	}
	consumers := &feedConsumers{feedCount: len(spans)}
	ctx, consumers.cancel = context.WithCancel(ctx)
	for index, span := range spans {
		stripe := &consumers.stripes[index%feedStripeCount]
		if index < feedStripeCount {
			stripe.eventLags, stripe.resolvedLags = newHistogram(), newHistogram()
		}
		consumers.goroutines.Go(func() {
			err := consumers.consumeFeed(ctx, cluster.clients[0], span, stripe)
			stripe.mutex.Lock()
			defer stripe.mutex.Unlock()
			stripe.err = cmp.Or(stripe.err, err)
		})
	}
	return consumers, nil
}

func (consumers *feedConsumers) consumeFeed(ctx context.Context, cluster *client.Client, span client.Span, stripe *feedStripe) error {
	var resolved client.Timestamp
	startTime := client.NewTimestamp(time.Now())
	for event, err := range cluster.Watch(ctx, span, client.WatchOptions{}) {
		switch isMeasuring := consumers.isMeasuring.Load(); {
		case errors.Is(err, context.Canceled): // A feed that has stalled counts too.
			stripe.recordLag(stripe.resolvedLags, cmp.Or(resolved, startTime), 0)
		case err != nil:
			return fmt.Errorf("watch %q: %w", span.Start, err)
		case event.Timestamp <= resolved:
			return fmt.Errorf("watch %q: %s at %d follows resolved timestamp %d", span.Start, event.Operation, event.Timestamp, resolved)
		case event.Operation == client.OperationResolved:
			if isMeasuring && resolved != 0 {
				stripe.recordLag(stripe.resolvedLags, resolved, 0)
			}
			resolved = event.Timestamp
		case isMeasuring:
			stripe.recordLag(stripe.eventLags, event.Timestamp, len(event.Key)+len(event.Value))
		}
	}
	return nil
}

// stopFeeds returns no report if there is no feed. seconds is the measured time.
func (consumers *feedConsumers) stopFeeds(seconds float64) (_ *FeedReport, err error) {
	consumers.cancel()
	consumers.goroutines.Wait()
	if consumers.feedCount == 0 {
		return nil, nil
	}
	eventLags, resolvedLags, byteCount := newHistogram(), newHistogram(), 0
	for index := range min(consumers.feedCount, feedStripeCount) {
		stripe := &consumers.stripes[index]
		eventLags.Merge(stripe.eventLags)
		resolvedLags.Merge(stripe.resolvedLags)
		byteCount, err = byteCount+stripe.byteCount, cmp.Or(err, stripe.err)
	}
	events, resolved := summarizeHistogram(eventLags), summarizeHistogram(resolvedLags)
	return &FeedReport{
		FeedCount: consumers.feedCount, EventsPerSecond: float64(events.Count) / seconds, BytesPerSecond: float64(byteCount) / seconds,
		EventLagP50Ms: events.P50Ms, EventLagP99Ms: events.P99Ms, ResolvedLagP99Ms: resolved.P99Ms, ResolvedLagMaxMs: resolved.MaxMs,
	}, err
}
