package catalog

import (
	"cmp"
	"iter"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// HintPosition is a position in the feed of leader hints. It means the same on every node.
type HintPosition struct{ ServiceID, Sequence uint64 }

// IsBefore orders positions. A later service has a higher ID.
func (position HintPosition) IsBefore(other HintPosition) bool {
	return cmp.Or(cmp.Compare(position.ServiceID, other.ServiceID), cmp.Compare(position.Sequence, other.Sequence)) < 0
}

// LeaderLog indexes the hints of a node's feed by position. A new service repeats some hints, and the log
// skips those repetitions. The zero value is an empty log.
type LeaderLog struct {
	// hints has each hint at its service's offset plus an upper bound of its sequence.
	hints                  ChangeLog[identity.ShardID, *directorypb.LeaderHint]
	position               HintPosition
	previousServiceID      uint64
	offset, previousOffset uint64
}

// GetMaxHintSequence returns an upper bound of the sequence of feed.Hints[index].
func GetMaxHintSequence(feed *directorypb.Feed, index int) uint64 {
	return feed.HintSequence - uint64(len(feed.Hints)-1-index)
}

// AddFeed logs those of feed.Hints that have a new term.
func (log *LeaderLog) AddFeed(feed *directorypb.Feed) {
	if feed.ServiceId != log.position.ServiceID {
		log.previousServiceID, log.previousOffset, log.offset = log.position.ServiceID, log.offset, log.hints.GetLastSequence()
		log.position = HintPosition{ServiceID: feed.ServiceId}
	}
	log.position.Sequence = max(log.position.Sequence, feed.HintSequence)
	for index, hint := range feed.Hints {
		log.addHint(hint, GetMaxHintSequence(feed, index))
	}
}

// AddPage is AddFeed for a result of FillPage under the service of the last feed.
func (log *LeaderLog) AddPage(page *directorypb.Feed) {
	for _, hint := range page.Hints {
		log.addHint(hint, page.HintSequence)
	}
	if page.HintCursor == 0 {
		log.position.Sequence = max(log.position.Sequence, page.HintSequence)
	}
}

func (log *LeaderLog) addHint(hint *directorypb.LeaderHint, maxSequence uint64) {
	if shardID := identity.ShardID(hint.ShardId); hint.Term > log.hints.Get(shardID).GetTerm() {
		log.hints.Put(shardID, max(log.offset+maxSequence, log.hints.GetLastSequence(), 1), hint)
	}
}

// FillPage adds the hints that request lacks to page, until they cost maxCost. The log has every hint through complete.
// It leaves page.ServiceId zero unless complete is ahead of the request, under the same service.
func (log *LeaderLog) FillPage(page *directorypb.Feed, request *directorypb.PageRequest, complete HintPosition, maxCost int) (cost int) {
	position := HintPosition{request.HintServiceId, request.HintSequence}
	if complete.ServiceID != request.ServiceId || complete.ServiceID != log.position.ServiceID || !position.IsBefore(complete) {
		return 0
	}
	page.ServiceId, page.HintSequence = complete.ServiceID, complete.Sequence
	for entry := range log.hints.listChanges(max(request.HintCursor, log.hints.findSerial(log.findSequence(position)+1))) {
		if entry.sequence > log.offset+complete.Sequence {
			break
		}
		if cost >= maxCost {
			page.HintCursor = entry.serial
			break
		}
		hint := entry.value
		page.Hints, cost = append(page.Hints, &directorypb.LeaderHint{ShardId: hint.ShardId, NodeId: hint.NodeId, Term: hint.Term}), cost+HintCost
	}
	return cost
}

// RemoveShard drops the hint of a merged shard.
func (log *LeaderLog) RemoveShard(shardID identity.ShardID) { log.hints.Remove(shardID) }

// GetPosition returns the position of the last feed.
func (log *LeaderLog) GetPosition() HintPosition { return log.position }

// ListAfter yields the hints that were logged after position, and possibly some earlier ones.
// For a position before the previous service it yields all. Any goroutine may read the result.
func (log *LeaderLog) ListAfter(position HintPosition) iter.Seq[*directorypb.LeaderHint] {
	return log.hints.TakeSnapshot().ListFrom(log.findSequence(position) + 1)
}

// findSequence returns a sequence in log.hints that precedes every hint after position.
func (log *LeaderLog) findSequence(position HintPosition) (sequence uint64) {
	switch {
	case !position.IsBefore(log.position):
		sequence = log.hints.GetLastSequence()
	case position.ServiceID == log.position.ServiceID:
		sequence = log.offset + position.Sequence
	case position.ServiceID > log.previousServiceID: // The node has skipped that service.
		sequence = log.offset
	case position.ServiceID == log.previousServiceID:
		sequence = min(log.previousOffset+position.Sequence, log.offset)
	}
	return sequence
}
