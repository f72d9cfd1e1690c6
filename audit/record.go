package main

import (
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// span is the key range [start, end).
type span struct{ start, end string }

func (bounds span) containsKey(key string) bool { return bounds.start <= key && key < bounds.end }

// outcome is what the client learned about a write.
type outcome uint8

const (
	outcomeUnknown outcome = iota
	outcomeAcknowledged
	outcomePreconditionFailed
	outcomeSealed
	// outcomeRefused is the error of a write's only attempt, with a code that says that it was not applied.
	outcomeRefused
)

// precondition requires that key has the version with timestamp, or none if that is zero.
type precondition struct {
	key       string
	timestamp uint64
}

// writeResult is one final answer to a write.
type writeResult struct {
	outcome        outcome
	commit, cutoff uint64
	purgeID        string
	// actualTimestamp is the key's timestamp that a failed precondition reported.
	actualTimestamp uint64
	refusalCode     pb.ErrorCode
}

// writeRecord is one write call with all of its attempts. Times count from the start of the run.
type writeRecord struct {
	// id determines the values of puts.
	id            uint64
	puts, deletes []string
	rangeDeletes  []span
	precondition  *precondition
	// sentCutoff is zero for a purge with a seal, whose cutoff the server chooses.
	sentCutoff       uint64
	hasDefaultCutoff bool
	name             string
	// markerKey is among the puts of an abandoned write, and is never deleted. It reveals the outcome.
	markerKey          string
	startTime, endTime time.Duration
	// The spans of a purge with hasSeal are unsealed between the two times.
	hasSeal                        bool
	unsealStartTime, unsealEndTime time.Duration
	// request is the last attempt of a write that runToEnd made.
	request *pb.WriteRequest
	writeResult
	// repeatedResults are the answers to duplicates and to later retries.
	repeatedResults []writeResult
}

// row is a returned row. writeID is zero if the value is not one that the auditor generates for the key.
type row struct {
	key                string
	writeID, timestamp uint64
}

// readRecord is a successful get, or a scan with all of its pages.
type readRecord struct {
	span      span
	isReverse bool
	// limit is zero for a read of the whole span.
	limit int
	// requestedTimestamp is zero for a latest read.
	requestedTimestamp uint64
	// pageTimestamps has the read timestamp of each page.
	pageTimestamps []uint64
	replicaNode    uint32
	// followsMove is set if replicaNode has just received the shard.
	followsMove bool
	// session is set for a session read.
	session *pb.SessionRead
	// directNode, unless nil, is asked to serve the read from its own replica.
	directNode         *node
	rows               []row
	startTime, endTime time.Duration
}

// receipt is a listed purge.
type receipt struct{ commit, cutoff uint64 }

// record is everything that the clients sent and received. The mutex guards it during the run.
type record struct {
	mutex       sync.Mutex
	startTime   time.Time
	writes      []*writeRecord
	reads       []*readRecord
	cutoffs     []cutoffRecord
	receipts    map[string]receipt
	sessions    []*[]sessionEvent
	leaderships map[leadership]bool
	drains      []drainRecord
}

func (record *record) getTime() time.Duration { return time.Since(record.startTime) }

func (record *record) addWrite(write *writeRecord) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.writes = append(record.writes, write)
}

func (record *record) addCutoff(cutoff cutoffRecord) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.cutoffs = append(record.cutoffs, cutoff)
}

func (record *record) addRead(read *readRecord) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.reads = append(record.reads, read)
}

func (record *record) addLeaderships(leaderships []leadership) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	for _, reported := range leaderships {
		record.leaderships[reported] = true
	}
}
