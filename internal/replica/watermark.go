package replica

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
)

// An entry's erasure watermark is a timestamp that was committed before it. A new shard has none, or
// only that of its recovery election, which is not from a clock and would make the entry overdue at
// once. Its leader therefore commits an empty entry before it logs any value.

// firstTimestampedEntry is the first such entry that a replica has logged since it was opened, or since
// its shard's last recovery election. It is zero if there is none.
type firstTimestampedEntry struct {
	index     uint64
	timestamp hlc.Timestamp
}

// requestFirstTimestamp reports whether a leader's shard lacks an applied timestamp from a clock, and
// if so makes the leader log one.
func (replica *Replica) requestFirstTimestamp() bool {
	isNeeded := replica.state.HighestTimestamp <= replica.state.Rejoins.GetTimestamp(0)
	if isNeeded {
		replica.reads.requestTimestamp(replica.highestLogTimestamp + 1)
	}
	return isNeeded
}

// recordWatermark returns the erasure watermark of an entry that replaces the log's suffix.
func (replica *Replica) recordWatermark(entry raft.Entry, header shard.EntryHeader, commitIndex uint64) hlc.Timestamp {
	first := &replica.firstTimestamped
	isRecovery := header.HasRejoin && header.CommandCount == 1 && header.LastTimestamp == replica.loggedRejoins.GetTimestamp(0)
	if isRecovery || entry.Index <= first.index {
		*first = firstTimestampedEntry{}
	}
	if isRecovery || header.FirstTimestamp == 0 {
		return hlc.MaxTimestamp
	}
	// A follower may log a value before it has applied the first timestamped entry.
	committedTimestamp := replica.state.HighestTimestamp
	if first.index == 0 {
		*first = firstTimestampedEntry{entry.Index, header.FirstTimestamp}
	} else if first.index <= commitIndex {
		committedTimestamp = max(committedTimestamp, first.timestamp)
	}
	return min(header.FirstTimestamp, shard.GetEntryWatermark(entry, committedTimestamp))
}
