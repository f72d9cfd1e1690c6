package directory

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// feedReader applies the service's feeds and the pages of other nodes, and tracks how complete the node's copy is.
type feedReader struct {
	*Directory
	// previousHints is the node's last position under the previous service.
	previousHints catalog.HintPosition
	// settingsThrough is a sequence through which the node has every setting.
	settingsThrough uint64
	// waiters have their sequences.
	waiters                 []syncWaiter
	isSynced, hasSyncWaiter bool
}

// syncWaiter waits for the records, or only for the settings, through sequence.
type syncWaiter struct {
	isForSettings bool
	sequence      uint64
	done          func(*pb.Error)
}

func (reader *feedReader) hasSettings(sequence uint64) bool {
	return reader.settingsThrough >= sequence || reader.hasSequence(sequence)
}

func (reader *feedReader) readRecords(page *directorypb.Feed) (isValid bool) {
	reader.stats.ReceivedRecordCount += uint64(len(page.Settings) + len(page.Records))
	err := reader.catalog.ReadPage(page, reader.applyRecord)
	if err != nil {
		reader.options.Logger.Error("cannot decode a directory record", "error", err)
	}
	return err == nil
}

// readFeed applies the records and hints of the service's feed.
func (reader *feedReader) readFeed(feed *directorypb.Feed) (isValid bool) {
	if !reader.readRecords(feed) {
		return false
	}
	if feed.HasAllSettings && feed.LastSequence >= reader.catalog.GetHorizon() {
		reader.settingsThrough = max(reader.settingsThrough, feed.LastSequence)
	}
	if position := reader.leaderLog.GetPosition(); position.ServiceID != feed.ServiceId {
		reader.previousHints = position
	}
	reader.readHints(feed)
	return true
}

// readPage applies the page of another node.
func (reader *feedReader) readPage(page *directorypb.Feed) (isValid bool) {
	if !reader.readRecords(page) {
		return false
	}
	if page.ServiceId == reader.leaderLog.GetPosition().ServiceID {
		reader.readHints(page)
	}
	if len(page.Records) > 0 {
		reader.applyClusterState()
	}
	reader.releaseWaiters()
	return true
}

func (reader *feedReader) readHints(page *directorypb.Feed) {
	reader.stats.ReceivedHintCount += uint64(len(page.Hints))
	reader.leaderLog.AddFeed(page, func(hint *directorypb.LeaderHint, sequence uint64) {
		shardID := identity.ShardID(hint.ShardId)
		known := reader.hints[shardID]
		reader.hints[shardID] = &directorypb.LeaderHint{
			ShardId: hint.ShardId, NodeId: hint.NodeId, Term: hint.Term, AnnouncedServiceId: page.ServiceId, AnnouncedSequence: sequence,
		}
		if hint.Term != known.GetTerm() { // A new service repeats every hint.
			reader.publishShard(shardID)
		}
	})
}

// updateWaiters follows the response to a report. added have waited for that report.
func (reader *feedReader) updateWaiters(added []syncWaiter, response *directorypb.ServiceResponse) {
	feed := response.Feed
	if response.Error != nil {
		failed := append(reader.waiters, added...)
		reader.waiters = nil
		for _, waiter := range failed {
			waiter.done(response.Error)
		}
		return
	}
	// A service of release 0.13.0 sends no LastSequence, and its hints follow its last record.
	if feed.LastSequence == 0 && feed.HasMore && len(feed.Records) > 0 && len(feed.Hints) == 0 {
		reader.reporter.waiters = append(added, reader.reporter.waiters...)
		return
	}
	if !reader.isSynced && !reader.hasSyncWaiter {
		reader.hasSyncWaiter = true
		added = slices.Insert(added, 0, syncWaiter{done: func(failure *pb.Error) { reader.isSynced, reader.hasSyncWaiter = failure == nil, false }})
	}
	for _, waiter := range added {
		waiter.sequence = feed.LastSequence
		reader.waiters = append(reader.waiters, waiter)
	}
	reader.releaseWaiters()
	if slices.ContainsFunc(reader.waiters, func(waiter syncWaiter) bool { return waiter.isForSettings }) {
		reader.reporter.requestReport()
	}
}

// releaseWaiters answers the calls and the other nodes that wait for what the node now has.
func (reader *feedReader) releaseWaiters() {
	waiters := reader.waiters
	reader.waiters = nil
	for _, waiter := range waiters {
		if reader.hasSequence(waiter.sequence) || waiter.isForSettings && reader.hasSettings(waiter.sequence) {
			waiter.done(nil)
		} else {
			reader.waiters = append(reader.waiters, waiter)
		}
	}
	reader.pages.serveWaitingRequests()
}
