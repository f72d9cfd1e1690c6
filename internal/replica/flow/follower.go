// Package flow decides when a leader sends each follower its entries. No safety property depends on it.
//
// A leader needs only two followers for a majority. These eager followers get each entry at once. They are its
// neighbors: the two healthy voters that are in most of the shards which its node leads. Placement puts the same two
// nodes in nearly all of those shards, so a node exchanges nearly all of its packets with two peers:
//
//	1 ── 2 ── [3] ── 4 ── 5 ── (1)        leader 3: eager 2 and 4, lazy 1 and 5
//
// The lazy followers get many entries as one append, which costs both sides about as much as a single entry does.
// While a neighbor is slow, the next preferred follower is eager too. So it is after a hedge: from the time that a
// neighbor's answer is late, until its next one. Confirmations of reads choose their followers in the same way.
// See journal/two-prompt-peers.md and journal/fastest-followers.md.
//
// The package is pure: it has no I/O, clocks or randomness.
package flow

import "cmp"

// A lazy follower gets its held entries early when they reach either limit.
const (
	maxHeldBytes      = 64 << 10
	maxHeldEntryCount = 128
)

// Decision says what to do with a follower's unsent entries.
type Decision uint8

// The decisions.
const (
	SendNow Decision = iota
	// SendLazily sends entries that are not worth a packet of their own.
	SendLazily
	Hold
)

// Batch is what a leader holds back from one follower. The zero value holds nothing.
type Batch struct {
	isHeld bool
	// byteCount is the size of the entries that were proposed since the last Release.
	byteCount int
	// startIndex precedes the latest held entries, and dueIndex those that were held before them. Both are
	// zero while the follower gets its entries at once.
	startIndex, dueIndex uint64
}

// AddEntry records a proposal.
func (batch *Batch) AddEntry(byteCount int) { batch.byteCount += byteCount }

// Decide handles the entries in (sentIndex, lastIndex]. A follower that is catching up gets them at once.
func (batch *Batch) Decide(isLazy bool, sentIndex, lastIndex, commitIndex uint64) Decision {
	switch {
	case sentIndex == lastIndex:
		return SendNow
	case !isLazy, !batch.isHeld && sentIndex < commitIndex:
		*batch = Batch{}
		return SendNow
	case !batch.isHeld:
		batch.isHeld, batch.startIndex, batch.dueIndex = true, sentIndex, cmp.Or(batch.startIndex, sentIndex)
	}
	if batch.byteCount >= maxHeldBytes || lastIndex-sentIndex >= maxHeldEntryCount {
		return SendLazily
	}
	return Hold
}

// Release records that the entries are being sent.
func (batch *Batch) Release() { batch.isHeld, batch.byteCount = false, 0 }

// IsHeld reports whether entries wait for Release.
func (batch *Batch) IsHeld() bool { return batch.isHeld }

// IsLazy reports whether the follower's last entries were held.
func (batch *Batch) IsLazy() bool { return batch.dueIndex != 0 }

// IsKeepingUp reports whether a lazy follower lacks only its last two batches.
func (batch *Batch) IsKeepingUp(matchIndex uint64) bool {
	return batch.IsLazy() && matchIndex >= batch.dueIndex
}
