// Package workload generates the traffic of a messaging platform, measures it and checks it.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
)

// The profiles.
const (
	ProfileMessaging = "messaging"
	ProfileIngest    = "ingest"
)

const (
	// MinWarmRowsPerRead is the mean page size from which a messaging run counts as a benchmark.
	MinWarmRowsPerRead = 35

	maxTenantCount = 1_000_000
	maxValueBytes  = 4 << 20
	maxConcurrency = 1 << 20
	maxCallerCount = 1024
)

// Config describes a run. Start from NewConfig.
type Config struct {
	Shape
	Profile string
	Seed    uint64
	// Rate is the offered load in rows per second. Zero keeps Concurrency calls in flight instead.
	Rate float64
	// Concurrency limits the calls in flight. Zero selects a default that depends on Rate.
	Concurrency int
	// CallerCount, if positive, replaces Concurrency: that many goroutines each wait for one call at a time.
	CallerCount int
	TenantCount int
	// GeneratorIndex selects one of GeneratorCount disjoint sets of tenants with similar traffic.
	GeneratorIndex, GeneratorCount int
	// Retention is the age above which expiry removes a tenant's rows.
	Retention time.Duration
	// ValueBytes is the mean size of a message.
	ValueBytes int
	// ReadsPerWrite is ignored by ProfileIngest.
	ReadsPerWrite float64
	// HotChannelShare, if positive, is the share of all traffic that the hottest channel receives.
	HotChannelShare float64
	// CrossShardShare is the share of message writes that also put a row in a distant tenant.
	CrossShardShare float64
	// RowsPerRangeDelete is the mean number of rows between range deletes; zero disables them.
	RowsPerRangeDelete int
	// TieShare is the share of trims, purges and offboardings that pass a write's timestamp as their cutoff.
	TieShare float64
	// HasConditionalEdits makes each edit require the timestamp of the message that it replaces.
	HasConditionalEdits bool
	// Run consumes the feed of all keys in FeedPartitionCount parts, and those of ChannelFeedCount random channels.
	// The generators divide both counts.
	FeedPartitionCount, ChannelFeedCount int

	// SkipsCheck records no call, for a Database that has no commit timestamps to order concurrent calls by.
	SkipsCheck bool
	// MaxCheckedRate (rows per second) and MaxCheckedRowCount bound the checker's time and memory.
	// Above either, or if it lags, it halves the set of tenants that it checks; the hottest is always checked.
	MaxCheckedRate     float64
	MaxCheckedRowCount int
	// AuditHistory is how far back audits read, and so how long the checker keeps deleted rows.
	AuditHistory time.Duration
	// AuditInterval is the pause between audits, which are reads beside the profile's, at earlier
	// timestamps and on named replicas. Zero disables them.
	AuditInterval time.Duration
	// CutoffTimeout is that of the database's client. Zero means the default.
	CutoffTimeout time.Duration
	// RecordsLateWrites fills the report's Check.LateWriteWindows.
	RecordsLateWrites bool
	// CheckerCommand, if set, is a command line that calls ServeChecker on its standard input and
	// output. It keeps the model's garbage collection out of the measured latencies.
	CheckerCommand []string
	// OnViolation, if set, receives the first few violations as they are found.
	OnViolation func(checker.Violation)
}

// NewConfig returns the messaging profile, saturating.
func NewConfig() Config {
	return Config{
		Shape:              newMessagingShape(),
		Profile:            ProfileMessaging,
		Seed:               1,
		TenantCount:        60_000,
		GeneratorCount:     1,
		Retention:          10 * time.Minute,
		ValueBytes:         200,
		ReadsPerWrite:      1,
		CrossShardShare:    0.01,
		RowsPerRangeDelete: 5000,
		TieShare:           0.2,
		MaxCheckedRate:     50_000,
		MaxCheckedRowCount: 1_500_000,
		AuditHistory:       5 * time.Second,
		AuditInterval:      50 * time.Millisecond,
	}
}

func checkRange[Number int | float64](name string, value, low, high Number) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %.0f to %.0f", name, value, float64(low), float64(high))
}

// Validate returns an error that names each invalid parameter.
func (config Config) Validate() error {
	var profileError, retentionError, callerError, burstError error
	if config.Profile != ProfileMessaging && config.Profile != ProfileIngest {
		profileError = fmt.Errorf("profile is %q, expected %s or %s", config.Profile, ProfileMessaging, ProfileIngest)
	}
	if config.Retention <= 0 || config.Retention > 5*365*24*time.Hour {
		retentionError = fmt.Errorf("retention is %v, expected a positive duration of at most 5 years", config.Retention)
	}
	if config.CallerCount > 0 && config.Concurrency > 0 {
		callerError = fmt.Errorf("caller count is %d and concurrency is %d, expected only one of them", config.CallerCount, config.Concurrency)
	}
	if config.BurstFactor > 1 && config.Rate == 0 {
		burstError = fmt.Errorf("burst factor is %v and rate is 0, expected a positive rate", config.BurstFactor)
	}
	return errors.Join(profileError, retentionError, callerError, burstError, config.validateShape(),
		checkRange("caller count", config.CallerCount, 0, maxCallerCount),
		checkRange("rate", config.Rate, 0, 1e8),
		checkRange("concurrency", config.Concurrency, 0, maxConcurrency),
		checkRange("tenant count", config.TenantCount, 1, maxTenantCount),
		checkRange("generator count", config.GeneratorCount, 1, max(config.TenantCount, 1)),
		checkRange("generator index", config.GeneratorIndex, 0, max(config.GeneratorCount-1, 0)),
		checkRange("value size", config.ValueBytes, writeIDBytes, maxValueBytes),
		checkRange("reads per write", config.ReadsPerWrite, 0, 1000),
		checkRange("hot channel share", config.HotChannelShare, 0, 1),
		checkRange("cross-shard share", config.CrossShardShare, 0, 1),
		checkRange("rows per range delete", config.RowsPerRangeDelete, 0, math.MaxInt32),
		checkRange("feed partition count", config.FeedPartitionCount, 0, maxFeedCount),
		checkRange("channel feed count", config.ChannelFeedCount, 0, maxFeedCount),
		checkRange("tie share", config.TieShare, 0, 1),
		checkRange("maximum checked rate", config.MaxCheckedRate, 1, 1e9),
		checkRange("maximum checked row count", config.MaxCheckedRowCount, 1, math.MaxInt32))
}

// getConcurrency bounds the default so that the messages in flight fit in 128 MiB.
func (config Config) getConcurrency() int {
	const saturatingConcurrency, openLoopConcurrency, maxBytesInFlight = 2048, 131_072, 128 << 20
	switch {
	case config.CallerCount > 0:
		return config.CallerCount
	case config.Concurrency > 0:
		return config.Concurrency
	case config.Rate > 0:
		return min(openLoopConcurrency, maxBytesInFlight/config.ValueBytes)
	default:
		return min(saturatingConcurrency, maxBytesInFlight/config.ValueBytes)
	}
}

// Mutation puts or deletes one key.
type Mutation struct {
	Key, Value []byte
	IsDelete   bool
}

// Write is one atomic batch.
type Write struct {
	Mutations    []Mutation
	RangeDeletes []client.Span
	// Cutoff is a commit timestamp, and WrittenBefore a time. If both are zero, the range deletes
	// cover every write acknowledged earlier.
	Cutoff        client.Timestamp
	WrittenBefore time.Time
	// If IfTimestamp is not zero, the first mutation's key must have a visible version with it.
	IfTimestamp client.Timestamp
	// AbsentKeys must have no visible version. IncrementedKey, unless it is nil, is a counter that gains 1.
	// The checker sees neither. Only a ClusterDatabase needs to support them.
	AbsentKeys     [][]byte
	IncrementedKey []byte
}

// Database is the system under test. Arguments are valid only until a method returns. Each method
// calls done exactly once, on any goroutine. Errors follow the conventions of package client.
type Database interface {
	StartWrite(ctx context.Context, write *Write, done func(client.WriteResult, error))
	StartGet(ctx context.Context, key []byte, options client.ReadOptions, done func(client.GetResult, error))
	StartScan(ctx context.Context, span client.Span, options client.ScanOptions, done func(client.Page, error))
	// ListReplicas returns the nodes that each hold all of span. It may return none.
	ListReplicas(ctx context.Context, span client.Span) []uint32
	// GetCPUTime returns the cumulative CPU time of all servers.
	GetCPUTime(ctx context.Context) (time.Duration, error)
}
