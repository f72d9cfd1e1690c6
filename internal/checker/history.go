// Package checker compares what clients sent and received with a naive model of the store. It
// shares no code with the engine: it has no tombstone index, and instead marks each version with
// the first commit timestamp that hides it.
//
// Every put of a key must have a distinct value. All start and end times come from one monotonic
// clock; an operation precedes another only if it ended strictly before the other started.
package checker

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Span is the key range [Start, End). An empty End means no upper bound.
type Span struct{ Start, End string }

// NewKeySpan returns the span that holds only key.
func NewKeySpan(key string) Span { return Span{key, key + "\x00"} }

func (span Span) containsKey(key string) bool {
	return span.Start <= key && (span.End == "" || key < span.End)
}

// ValueHash identifies a value.
type ValueHash uint64

// PreexistingValue marks a row that was written before the history began. It counts as absent.
const PreexistingValue ValueHash = 0

// HashValue returns the hash of value, which is never PreexistingValue.
func HashValue(value []byte) ValueHash { return ValueHash(xxhash.Sum64(value) | 1) }

// Mutation puts or deletes one key.
type Mutation struct {
	Key      string
	Value    ValueHash
	IsDelete bool
}

// StampedPut puts the key that consists of Prefix, the big-endian commit timestamp and Suffix. No other put has its value.
type StampedPut struct {
	Prefix, Suffix string
	Value          ValueHash
}

// Add adds Delta to a key that only adds and range deletes change. Each add of a key has another power of four as its Delta.
type Add struct {
	Key   string
	Delta int64
}

// CounterRow is a row of a key that adds change.
type CounterRow struct {
	Key              string
	Total            int64
	Since, Timestamp uint64
}

// Precondition requires Key's visible version to have Timestamp, or the key to be absent if that is zero.
type Precondition struct {
	Key       string
	Timestamp uint64
}

// Outcome is what the client was told about a write, after all of its attempts.
type Outcome uint8

// The outcomes.
const (
	OutcomeUnknown      Outcome = iota // It may apply at any later time, wholly and once.
	OutcomeAcknowledged                // It was applied at Commit.
	OutcomeNotApplied                  // It must never be visible.
)

// Write is one write call, including its retries.
type Write struct {
	StartTime, EndTime time.Duration
	Mutations          []Mutation
	RangeDeletes       []Span
	Precondition       *Precondition
	// Extension is nil unless the write has stamped keys, adds or further preconditions. Only Check uses it.
	Extension *Extension
	// HasDefaultCutoff means that the cutoff was obtained from the cluster after StartTime.
	HasDefaultCutoff bool
	// CutoffTime, if not zero, is a time by which the default cutoff was fixed. It covers no write sent later.
	CutoffTime time.Duration
	// Cutoff is the cutoff that was sent or, if none was, the one returned. It is zero only if
	// there is no range delete, or if the outcome is unknown and the client did not learn it.
	Cutoff  uint64
	Outcome Outcome
	Commit  uint64
	// SessionID is the session that received the outcome.
	SessionID SessionID
	// AfterTimestamp is the after_timestamp that was sent, or zero. Only Check uses it.
	AfterTimestamp uint64
	// SealsSpans marks a purge with a seal, and IsRefusedBySeal a write that failed as sealed. Only Check uses them.
	SealsSpans, IsRefusedBySeal bool
	// SealName is SealChange.Name for a purge with a seal.
	SealName string
	// HasFence is that of a SealChange, for a purge with a seal.
	HasFence bool
	// HasFailedPrecondition marks a write that failed because Precondition's key had the version FoundTimestamp,
	// or was absent if that is zero. Only Check uses them.
	HasFailedPrecondition bool
	FoundTimestamp        uint64
}

// Extension is the rest of a Write.
type Extension struct {
	StampedPuts []StampedPut
	Adds        []Add
	// Preconditions are those besides Write.Precondition, which is the failed one if any has failed.
	Preconditions []Precondition
}

// Row is one row that a read returned.
type Row struct {
	Key       string
	Value     ValueHash
	Timestamp uint64
}

// Read is one successful get or scan.
type Read struct {
	StartTime, EndTime time.Duration
	Span               Span
	IsReverse          bool
	// Limit is the most rows requested; zero means all of Span.
	Limit int
	// IsLatest means that the caller gave no timestamp.
	IsLatest bool
	// SessionID is the session that received the result. IsSessionRead, which excludes IsLatest, means that the read had its token.
	SessionID     SessionID
	IsSessionRead bool
	// IsStrict marks a latest read that must respect the order of all writes of Span and OtherSpans. Only Check uses it.
	IsStrict bool
	// OtherSpans were read by the same call, and have their own records.
	OtherSpans []Span
	// Timestamp is the timestamp that was sent or, for a latest read or a session read, the one returned.
	Timestamp uint64
	// Replica is the node that was asked, or zero. It appears only in messages.
	Replica uint32
	// Rows are in the order returned.
	Rows []Row
	// Counters has the rows of counters instead of Rows, in a read without a Limit. Only Check uses it.
	Counters []CounterRow

	// isPrecondition marks a read derived from a precondition; its row has no value.
	isPrecondition bool
}

// History is a complete record, in any order. A write that never returned has OutcomeUnknown.
type History struct {
	Writes      []Write
	Reads       []Read
	SealChanges []SealChange
	Loads       []Load
	// SessionResults has what sessions have received besides Writes and Reads.
	SessionResults []SessionResult
	// ShardStarts, unless it is nil, has the sorted start keys of all shards that have ever existed.
	ShardStarts []string
}

// ViolationKind names the guarantee that a history breaks.
type ViolationKind string

// The kinds of violation.
const (
	// KindLostRow is a row that is missing, or older than expected, without a delete to explain it.
	KindLostRow ViolationKind = "lost_row"
	// KindResurrectedRow is a row that is returned although it was deleted.
	KindResurrectedRow ViolationKind = "resurrected_row"
	// KindUnexpectedRow is a version that no applied write stored, or one above the read timestamp.
	KindUnexpectedRow ViolationKind = "unexpected_row"
	// KindDuplicateWrite is one write seen at two timestamps.
	KindDuplicateWrite ViolationKind = "duplicate_write"
	// KindPartialWrite is a write of unknown outcome that is neither wholly applied nor wholly absent.
	KindPartialWrite ViolationKind = "partial_write"
	// KindStaleRead is a latest read that misses a write acknowledged or observed earlier.
	KindStaleRead ViolationKind = "stale_read"
	// KindStaleSessionRead is a session read that lacks a write or a purge which its session had received.
	KindStaleSessionRead ViolationKind = "stale_session_read"
	// KindTimestampOrder is a commit timestamp or cutoff that contradicts the order of the calls.
	KindTimestampOrder ViolationKind = "timestamp_order"
	// KindLateCutoff is a default cutoff that covers a write sent after it had to be fixed.
	KindLateCutoff ViolationKind = "late_cutoff"
	// KindMalformedScan is a scan whose rows are out of order, outside its span or above its limit.
	KindMalformedScan ViolationKind = "malformed_scan"
	// KindPrecondition is an applied write whose precondition did not hold, or a failed precondition that the key does not justify.
	KindPrecondition ViolationKind = "precondition"
	// KindSeal is a put that committed under a seal, or a write that failed as sealed without one.
	KindSeal ViolationKind = "seal"
	// KindCounter is a counter that lacks an add, has one twice, or has survived its purge.
	KindCounter ViolationKind = "counter"
	// KindIncompleteCheck means that the checker itself failed, so the rest of the history is unchecked.
	KindIncompleteCheck ViolationKind = "incomplete_check"
)

// Violation is one disagreement between the history and the model.
type Violation struct {
	Kind    ViolationKind `json:"kind"`
	Message string        `json:"message"`
}

// String formats the violation on one line.
func (violation Violation) String() string {
	return fmt.Sprintf("%s: %s", violation.Kind, violation.Message)
}

// Report summarizes a check.
type Report struct {
	ViolationCount int `json:"violation_count"`
	// Violations holds the first few.
	Violations        []Violation `json:"violations,omitempty"`
	WriteCount        int         `json:"write_count"`
	UnknownWriteCount int         `json:"unknown_write_count"`
	RangeDeleteCount  int         `json:"range_delete_count"`
	ReadCount         int         `json:"read_count"`
	// SessionReadCount is a part of ReadCount.
	SessionReadCount int `json:"session_read_count,omitempty"`
	// ReadRowCount counts the returned rows that were compared with the model.
	ReadRowCount int `json:"read_row_count"`
	// SkippedReadCount counts the reads at timestamps that had been pruned, and any that the caller left out.
	SkippedReadCount int `json:"skipped_read_count"`
	// TieCount counts the puts whose timestamp equals the cutoff of a range delete over their key.
	TieCount int `json:"tie_count"`
	// RemovedRowCount counts the puts that a range delete covers.
	RemovedRowCount int `json:"removed_row_count"`
	// LateWriteWindows has, for each range delete with a default cutoff, the longest time after
	// its start at which a write that it covers was sent. Only Options.RecordsLateWrites fills it.
	LateWriteWindows []time.Duration `json:"-"`
}
