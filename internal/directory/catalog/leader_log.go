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
	hints ChangeLog[identity.ShardID, *directorypb.LeaderHint]
	// current has the hints of the present service, repetitions included, at their sequences.
	current                ChangeLog[identity.ShardID, *directorypb.LeaderHint]
	position               HintPosition
	previousServiceID      uint64
	offset, previousOffset uint64
}

// getHintSequence returns the sequence of feed.Hints[index], or an upper bound for a feed of release 0.13.0.
func getHintSequence(feed *directorypb.Feed, index int) uint64 {
	if index < len(feed.HintSequences) {
		return feed.HintSequences[index]
	}
	return feed.HintSequence - uint64(len(feed.Hints)-1-index)
}

// AddFeed advances the log past feed, and calls visit with each hint after its position.
func (log *LeaderLog) AddFeed(feed *directorypb.Feed, visit func(hint *directorypb.LeaderHint, sequence uint64)) {
	if feed.ServiceId != log.position.ServiceID {
		log.previousServiceID, log.previousOffset, log.offset = log.position.ServiceID, log.offset, log.hints.GetLastSequence()
		log.position, log.current = HintPosition{ServiceID: feed.ServiceId}, ChangeLog[identity.ShardID, *directorypb.LeaderHint]{}
	}
	for index, hint := range feed.Hints {
		shardID, sequence := identity.ShardID(hint.ShardId), getHintSequence(feed, index)
		if sequence <= log.position.Sequence {
			continue
		}
		visit(hint, sequence)
		if known := log.hints.Get(shardID); hint.Term > known.GetTerm() {
			log.hints.Put(shardID, max(log.offset+sequence, log.hints.GetLastSequence()), hint)
		} else if hint.Term == known.GetTerm() && known != nil {
			hint = known // The two logs share its memory.
		}
		log.current.Put(shardID, sequence, hint)
	}
	log.position.Sequence = max(log.position.Sequence, feed.HintSequence)
}

// FillPage adds the hints that request lacks to page, until they cost maxCost. It leaves page.ServiceId zero unless the log is
// ahead of the request, under the same service.
func (log *LeaderLog) FillPage(page *directorypb.Feed, request *directorypb.PageRequest, maxCost int) (cost int) {
	if request.ServiceId != log.position.ServiceID || request.HintSequence >= log.position.Sequence {
		return 0
	}
	page.ServiceId, page.HintSequence = log.position.ServiceID, log.position.Sequence
	for hint := range log.current.ListFrom(request.HintSequence + 1) {
		sequence := log.current.GetSequence(identity.ShardID(hint.ShardId))
		if cost >= maxCost {
			page.HintSequence = sequence - 1
			break
		}
		page.Hints, page.HintSequences, cost = append(page.Hints, hint), append(page.HintSequences, sequence), cost+HintCost
	}
	return cost
}

// RemoveShard drops the hint of a merged shard.
func (log *LeaderLog) RemoveShard(shardID identity.ShardID) {
	log.hints.Remove(shardID)
	log.current.Remove(shardID)
}

// GetPosition returns the position of the last feed.
func (log *LeaderLog) GetPosition() HintPosition { return log.position }

// ListAfter yields the hints that were logged after position, and possibly some earlier ones.
// For a position before the previous service it yields all. Any goroutine may read the result.
func (log *LeaderLog) ListAfter(position HintPosition) iter.Seq[*directorypb.LeaderHint] {
	var sequence uint64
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
	return log.hints.TakeSnapshot().ListFrom(sequence + 1)
}
