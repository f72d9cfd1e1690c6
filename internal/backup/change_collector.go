package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/ratelimit"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// segmentPageCount limits the receipts of a segment, in units of Tuning.PageBytes.
const segmentPageCount = 4

// copiedSettings are the directory's settings that the ledger has.
var copiedSettings = []string{detachedSetting, purge.SettingName, ratelimit.SettingName, security.RolesSetting}

// changeCollector finds what the cluster has and the ledger lacks. It assumes that every segment which it changes is appended.
type changeCollector struct {
	*task
	ledger *repository.Ledger
	// knownCommits has, by purge ID, the commit timestamps of the ledger's receipts above ledger_timestamp.
	knownCommits map[string]uint64
	// ruleChecksums has the last ShardSurvey.RuleChecksum of each surveyed span.
	ruleChecksums map[[2]string]uint64
	// lastSurveyed is the timestamp of the last survey that a shard has answered. publishedThrough is that of the last which all have.
	lastSurveyed, publishedThrough hlc.Timestamp
	// highestReached is the highest timestamp of a surveyed shard. While that is ahead of the clocks, only the surveys bring all
	// shards to one timestamp, at which a restore then has every earlier write.
	highestReached hlc.Timestamp
	// unreadSpans are those of the shards that the last survey could not read.
	unreadSpans               []keyspan.Span
	markOutage, receiptOutage readOutage
	// isBehind is set if the next round should start at once.
	isBehind bool
}

func newChangeCollector(task *task, ledger *repository.Ledger) (*changeCollector, error) {
	collector := &changeCollector{task: task, ledger: ledger, knownCommits: map[string]uint64{}}
	return collector, task.runBlocking(func() error {
		return ledger.VisitReceipts(ledger.State.Summary.LedgerTimestamp, func(known *backuppb.LedgerReceipt) {
			collector.knownCommits[known.Receipt.GetPurgeID()] = known.Receipt.CommitTimestamp
		})
	})
}

// newReceiptCatalog returns a catalog whose calls suspend task.
func (task *task) newReceiptCatalog() *receipt.Catalog {
	return &receipt.Catalog{ServeSystem: func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		return awaitResult(task, func(done func(*pb.Response, *pb.Error)) {
			task.Purges.Receipts.ServeSystem(request, func(response *pb.Response) { done(response, response.Error) })
		})
	}}
}

// needsLedgerTimestamp reports whether a caller may be waiting for ledger_timestamp to advance.
func (collector *changeCollector) needsLedgerTimestamp() bool {
	return len(collector.knownCommits) > 0 || collector.ledger.State.Summary.LedgerTimestamp == 0
}

func (collector *changeCollector) addMarks(segment *backuppb.Segment) error {
	var marks []receipt.Mark
	err := collector.markOutage.runRead(collector.task, func(reader *task) (err error) {
		marks, err = reader.newReceiptCatalog().ListMarks(reader.ctx)
		return err
	})
	if err != nil {
		return err
	}
	for _, mark := range marks {
		if known := collector.ledger.GetMarkedState(mark.PurgeID); known != mark.State && known != pb.PurgeState_PURGE_STATE_UNDONE {
			segment.Marks = append(segment.Marks, &backuppb.PurgeMark{PurgeId: mark.PurgeID, State: mark.State})
		}
	}
	return nil
}

// receiptPage has the first receipts that the ledger lacks, and the cluster's expiry bounds from after their listing.
type receiptPage struct {
	receipts                                            []*shardpb.Receipt
	claims                                              map[string][]byte
	listedThrough, expiredThrough, partlyExpiredThrough hlc.Timestamp
}

func (collector *changeCollector) readReceipts(reader *task, ledgerTimestamp hlc.Timestamp) (page receiptPage, err error) {
	catalog := reader.newReceiptCatalog()
	page.receipts, page.listedThrough, err = catalog.ListNewReceipts(reader.ctx, ledgerTimestamp,
		func(purgeID string) bool { return collector.knownCommits[purgeID] != 0 }, segmentPageCount*reader.Tuning.PageBytes)
	if err == nil {
		page.claims, err = awaitResult(reader, func(done func(map[string][]byte, *pb.Error)) { reader.Purges.Receipts.ReadClaims(page.receipts, done) })
	}
	if err == nil {
		page.expiredThrough, page.partlyExpiredThrough, err = catalog.ReadExpiryBounds(reader.ctx)
	}
	return page, err
}

// addChanges adds the new receipts, and then reads the settings and rules, so that those include what preceded each purge.
// The same survey lets the next round advance ledger_timestamp, at least to minTimestamp.
func (collector *changeCollector) addChanges(segment *backuppb.Segment, minTimestamp uint64) error {
	summary, completeThrough := segment.Summary, collector.publishedThrough
	maps.DeleteFunc(collector.knownCommits, func(_ string, commit uint64) bool { return commit <= summary.LedgerTimestamp })
	collector.isBehind = false
	var page receiptPage
	err := collector.receiptOutage.runRead(collector.task, func(reader *task) (err error) {
		page, err = collector.readReceipts(reader, hlc.Timestamp(summary.LedgerTimestamp))
		return err
	})
	if err == nil {
		collector.addExpiry(segment, page)
	}
	err = cmp.Or(err, collector.addSettings(segment))
	unreadSpans, ruleError := collector.addRules(segment, max(collector.Clock.GetPhysicalTime(), collector.highestReached, hlc.Timestamp(minTimestamp)))
	if collector.unreadSpans = unreadSpans; err != nil {
		return err
	}
	for _, next := range page.receipts {
		if slices.ContainsFunc(unreadSpans, next.ToPurge().OverlapsSpan) {
			completeThrough = min(completeThrough, hlc.Timestamp(next.CommitTimestamp-1))
		} else {
			collector.addReceipt(segment, next, page.claims[next.Name])
		}
	}
	collector.isBehind = ruleError == nil && (completeThrough == 0 || page.listedThrough != hlc.MaxTimestamp)
	summary.LedgerTimestamp = max(summary.LedgerTimestamp, uint64(min(completeThrough, page.listedThrough)))
	return ruleError
}

func (collector *changeCollector) addReceipt(segment *backuppb.Segment, added *shardpb.Receipt, claim []byte) {
	purgeID := added.GetPurgeID()
	if state := collector.getRecoveredState(added.ToPurge()); state != 0 && collector.ledger.GetMarkedState(purgeID) == 0 {
		segment.Marks = slices.Insert(segment.Marks, 0, &backuppb.PurgeMark{PurgeId: purgeID, State: state})
	}
	segment.Receipts = append(segment.Receipts, &backuppb.LedgerReceipt{Receipt: added, Claim: claim})
	segment.Summary.HighestTimestamp = max(segment.Summary.HighestTimestamp, added.CommitTimestamp)
	collector.knownCommits[purgeID] = added.CommitTimestamp
}

// addExpiry follows the cluster, which keeps each receipt until the ledger has it and no file needs it.
func (collector *changeCollector) addExpiry(segment *backuppb.Segment, page receiptPage) {
	segment.Summary.ExpiredThrough = max(segment.Summary.ExpiredThrough, uint64(page.partlyExpiredThrough))
	for _, file := range collector.ledger.State.ReceiptFiles {
		if file.HighestCommitTimestamp <= uint64(page.expiredThrough) {
			segment.RemovedReceiptsThrough = uint64(page.expiredThrough)
		}
	}
}

func (collector *changeCollector) addSettings(segment *backuppb.Segment) error {
	err := collector.awaitCall(collector.Directory.SyncRecords)
	settings := &backuppb.ClusterSettings{LegalHolds: collector.Purges.Holds.ListLegalHolds(), LostPeriods: collector.listLostPeriods()}
	for _, name := range copiedSettings {
		settings.Values = append(settings.Values, &pb.Row{Key: []byte(name), Value: collector.Directory.GetSetting(name)})
	}
	if err == nil && !proto.Equal(settings, collector.ledger.State.Settings) {
		segment.Settings = settings
	}
	return err
}

// addRules surveys the shards at timestamp, and adds the changes of their seals and policies. It returns the spans that it could not read.
func (collector *changeCollector) addRules(segment *backuppb.Segment, timestamp hlc.Timestamp) (unreadSpans []keyspan.Span, err error) {
	summary, checksums := segment.Summary, map[[2]string]uint64{}
	for _, surveyed := range collector.surveyShards(timestamp) {
		bounds, survey := [2]string{string(surveyed.Span.Start), string(surveyed.Span.End)}, surveyed.Survey
		var spanError error
		if previous, isKnown := collector.ruleChecksums[bounds]; survey == nil {
			spanError = surveyed.Error
		} else if !isKnown || previous != survey.RuleChecksum {
			spanError = collector.addRuleChanges(segment, surveyed.Span, survey)
		}
		if spanError != nil {
			unreadSpans, err = append(unreadSpans, surveyed.Span), fmt.Errorf("the ledger waits for a shard: %s", spanError.Error())
			continue
		}
		checksums[bounds], collector.lastSurveyed = survey.RuleChecksum, timestamp
		collector.highestReached = max(collector.highestReached, hlc.Timestamp(survey.HighestTimestamp))
		summary.HighestTimestamp = max(summary.HighestTimestamp, survey.HighestTimestamp)
		summary.RequestTimestampBound = max(summary.RequestTimestampBound, survey.RequestTimestampBound)
	}
	if len(unreadSpans) > 0 {
		deferred := collector.ledger.DeferShorterPolicies(segment, unreadSpans)
		maps.DeleteFunc(checksums, func(bounds [2]string, _ uint64) bool { // The next round reads them again.
			return slices.ContainsFunc(deferred, keyspan.Span{Start: []byte(bounds[0]), End: []byte(bounds[1])}.Overlaps)
		})
	}
	collector.ruleChecksums = checksums
	if err == nil {
		collector.publishedThrough = timestamp
	}
	return keyspan.Merge(unreadSpans), err
}

func (task *task) surveyShards(timestamp hlc.Timestamp) []coordinator.SurveyedSpan {
	results, _ := awaitResult(task, func(done func([]coordinator.SurveyedSpan, *pb.Error)) {
		task.Coordinator.SurveyShards(timestamp, task.Tuning.LedgerInterval, func(results []coordinator.SurveyedSpan) { done(results, nil) })
	})
	return results
}

// addRuleChanges reads only the kinds of rule that survey has found. A set that is empty again has the survey's checksum again,
// so no later survey would reveal that the rules of a read in between were removed.
func (collector *changeCollector) addRuleChanges(segment *backuppb.Segment, span keyspan.Span, survey *coordinatorpb.ShardSurvey) (err error) {
	current := new(backuppb.SpanRules)
	if survey.RuleChecksum == 0 {
		collector.ledger.AddRuleChanges(segment, span, current)
		return nil
	}
	for remaining := pb.NewSpan(span); remaining != nil && !survey.HasNoSeals; {
		page, err := awaitResult(collector.task, func(done func(*pb.ListSealsResponse, *pb.Error)) {
			collector.Coordinator.ListSeals(remaining.GetKeySpan(), done)
		})
		if err != nil {
			return err
		}
		current.Seals, remaining = append(current.Seals, page.NamedSeals...), page.RemainingSpan
	}
	if !survey.HasNoPolicies {
		current.Policies, err = collector.listPolicies(span)
	}
	if err != nil {
		return err
	}
	return collector.runBlocking(func() error {
		collector.ledger.AddRuleChanges(segment, span, current)
		return nil
	})
}

func (task *task) listPolicies(span keyspan.Span) ([]*pb.RetentionPolicy, error) {
	return awaitResult(task, func(done func([]*pb.RetentionPolicy, *pb.Error)) { task.Coordinator.ListAllRetention(span, done) })
}
