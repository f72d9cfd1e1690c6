package backup

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// receiptBatchBytes limits the receipts that one write restores.
const receiptBatchBytes = 256 << 10

// These parts of a restore copy the ledger into the closed cluster. Each may be repeated.

func getPartSpan(part *backuppb.RestorePart) keyspan.Span { return part.Span.GetKeySpan() }

// selectHolds returns the parts of holds in span. Each starts no earlier than the history of its bases.
func selectHolds(holds []*pb.Hold, span keyspan.Span, plan *repository.Plan) (selected []*pb.Hold) {
	for _, recorded := range holds {
		held := recorded.Span.GetKeySpan().Intersect(span)
		if held.IsEmpty() {
			continue
		}
		hold := proto.CloneOf(recorded)
		for _, part := range findOverlapping(plan.Parts, getPartSpan, held) {
			hold.Timestamp = max(hold.Timestamp, part.Base.StartTimestamp)
		}
		hold.Span, selected = pb.NewSpan(held), append(selected, hold)
	}
	return selected
}

func (step *restoreStep) copyHolds() error {
	plan, err := step.makePlan()
	if err != nil {
		return err
	}
	holds := selectHolds(step.source.ListOriginalHolds(), step.record.Restore.Source.Span.GetKeySpan(), plan)
	for _, hold := range holds { // A hold may lead the shards' timestamps, in release 0.9.0 by any time.
		hold.Timestamp = min(hold.Timestamp, step.record.Timestamp-1)
	}
	if len(step.Purges.Holds.ListLegalHolds()) > 0 { // After checkNoLegalHolds they are an earlier attempt's, which the shards may already follow.
		holds = nil
	}
	err = step.awaitCall(func(done func(*pb.Error)) {
		step.Purges.Holds.RestoreHolds(holds, func() *pb.Error { return step.checkState(step.restore) }, done)
	})
	if err != nil {
		return err
	}
	return step.markHeldShards()
}

// markHeldShards gives the held keys shards of their own, and lowers their GC thresholds.
func (step *restoreStep) markHeldShards() error {
	held, targets := step.mapRestoredHolds(), step.listTargetSpans()
	held.Lagging = slices.DeleteFunc(held.Lagging, func(region watermark.Span) bool { return len(findOverlapping(targets, getOwnSpan, region.Span)) == 0 })
	if len(held.Lagging) == 0 {
		return nil
	}
	var bounds [][]byte
	for _, region := range held.Lagging {
		bounds = append(bounds, region.Start, region.End)
	}
	err := step.splitShards(bounds)
	for _, region := range held.Lagging {
		if err == nil {
			command := newAddCommand(step.record, region.Span)
			command.Timestamp, command.IsHeld = uint64(region.Timestamp), true
			_, err = step.logInTargetSpans(command)
		}
	}
	if err != nil {
		return err
	}
	return step.awaitCall(func(done func(*pb.Error)) { step.Directory.LowerWatermarks(held.GetLowest(), done) })
}

func newAddCommand(record *backuppb.RestoreRecord, span keyspan.Span) *shardpb.Restore {
	return &shardpb.Restore{
		Id: record.Id, Step: shardpb.Restore_STEP_ADD, Span: pb.NewSpan(span), Timestamp: record.Timestamp, AfterTimestamp: record.Timestamp,
	}
}

func convertMarks(recorded []*backuppb.PurgeMark) (marks []receipt.Mark) {
	for _, mark := range recorded {
		marks = append(marks, receipt.Mark{PurgeID: mark.PurgeId, State: mark.State})
	}
	return marks
}

func (step *restoreStep) copyMarks() error {
	return runInOrder(func() error { return step.storeMarks(convertMarks(step.source.State.Marks)) }, func() error {
		return step.awaitCall(func(done func(*pb.Error)) {
			step.Purges.Receipts.RaiseExpiryBound(hlc.Timestamp(step.source.State.Summary.ExpiredThrough), done)
		})
	})
}

func (task *task) storeMarks(marks []receipt.Mark) error {
	return task.awaitCall(func(done func(*pb.Error)) { task.Purges.Receipts.StoreMarks(marks, done) })
}

// readMarks returns the marked state of each purge that has one, by ID.
func (task *task) readMarks() (map[string]pb.PurgeState, error) {
	marks, err := task.newReceiptCatalog().ListMarks(task.ctx)
	states := map[string]pb.PurgeState{}
	for _, mark := range marks {
		states[mark.PurgeID] = mark.State
	}
	return states, err
}

func (step *restoreStep) newWorkRequest() *backuppb.WorkRequest {
	record, selected := step.record, step.record.Restore.Source
	return &backuppb.WorkRequest{Url: selected.Url, RepositoryId: record.RepositoryId, Record: &backuppb.RestoreRecord{
		Id: record.Id, LedgerSequence: record.LedgerSequence, Timestamp: record.Timestamp,
		Restore: &pb.Restore{Source: selected, StaleSpans: record.Restore.StaleSpans},
	}}
}

func (step *restoreStep) copyReceipts() error {
	staleSpans, err := step.readStaleSpans()
	if err != nil {
		return err
	}
	record := step.newWorkRequest().Record
	record.Restore = omitMissingSpans(record.Restore.Source, staleSpans, limitStaleSpans)
	var requests []*backuppb.WorkRequest
	for _, file := range step.source.State.ReceiptFiles {
		request := step.newWorkRequest()
		request.Record, request.RestoreReceipts, requests = record, file.Name, append(requests, request)
	}
	err = step.runWithProgress(step.newDispatcher(), requests, func(*backuppb.RestoreRecord) {})
	if err != nil {
		return err
	}
	return step.restoreReceipts(step.source.State.Receipts, record)
}

func (task *task) readReceiptFile(opened *repository.Repository, name string) (receipts []*backuppb.LedgerReceipt, err error) {
	err = task.runBlocking(func() (err error) {
		receipts, err = opened.ReadReceiptFile(name)
		return err
	})
	return receipts, err
}

func (task *task) restoreReceiptFile(opened *repository.Repository, request *backuppb.WorkRequest) error {
	receipts, err := task.readReceiptFile(opened, request.RestoreReceipts)
	if err != nil {
		return err
	}
	return task.restoreReceipts(receipts, request.Record)
}

// restoreReceipts stores those of recorded that the restore applies, and marks those that it undoes.
func (task *task) restoreReceipts(recorded []*backuppb.LedgerReceipt, record *backuppb.RestoreRecord) error {
	states, err := task.readMarks()
	_, expiredThrough, expiryError := task.newReceiptCatalog().ReadExpiryBounds(task.ctx)
	err = cmp.Or(err, expiryError)
	selected := record.Restore.Source
	for batch := range divideBatches(recorded, (*backuppb.LedgerReceipt).SizeVT, receiptBatchBytes) {
		var receipts, ambiguous []*shardpb.Receipt
		var marks []receipt.Mark
		claims, ambiguousClaims := map[string][]byte{}, map[string][]byte{}
		for _, next := range batch {
			purge := next.Receipt.ToPurge()
			if next.Sequence > record.LedgerSequence || !purge.OverlapsSpan(selected.Span.GetKeySpan()) {
				continue
			}
			receipts = append(receipts, next.Receipt)
			// The name of a purge that was given up, and maybe undone, or whose receipt had expired, may belong to a later one.
			if states[purge.Id] == 0 && purge.CommitTimestamp > uint64(expiredThrough) && len(next.Claim) > 0 {
				claims[purge.Id] = next.Claim
			} else {
				ambiguous, ambiguousClaims[purge.Id] = append(ambiguous, next.Receipt), next.Claim
			}
			if isPurgeNamed(selected, next.Receipt) && record.Restore.IsLaterPurge(purge) {
				marks = append(marks, receipt.Mark{PurgeID: purge.Id, State: pb.PurgeState_PURGE_STATE_UNDONE})
			}
		}
		if err == nil {
			err = task.storeMarks(marks)
		}
		if err == nil {
			err = task.awaitCall(func(done func(*pb.Error)) { task.Purges.Receipts.StoreReceipts(receipts, claims, done) })
		}
		if err == nil {
			err = task.awaitCall(func(done func(*pb.Error)) { task.Purges.Receipts.RestoreNames(ambiguous, ambiguousClaims, done) })
		}
	}
	return err
}

// listRestoredRules makes an undone policy keep its rows forever, under a new ID.
func (step *restoreStep) listRestoredRules() (rules *backuppb.SpanRules, hasStoppedPolicy bool) {
	selected := step.record.Restore.Source
	_ = step.runBlocking(func() error {
		rules = step.source.ListRules(selected.Span.GetKeySpan())
		return nil
	})
	for _, policy := range rules.Policies {
		if slices.Contains(selected.UndonePurges, policy.Id) {
			policy.KeepSeconds, policy.Timestamp = 0, step.record.Timestamp
			policy.Id, hasStoppedPolicy = pb.MakePolicyID(policy.Span.GetKeySpan(), hlc.Timestamp(policy.Timestamp)), true
		}
	}
	return rules, hasStoppedPolicy
}

func (step *restoreStep) copyRules() (err error) {
	selected := step.record.Restore.Source
	rules, _ := step.listRestoredRules()
	if selected.Span != nil { // The keys outside it would lack their exemptions.
		rules.Policies = repository.ClipPolicies(rules.Policies, selected.Span.GetKeySpan())
	}
	return runInOrder(func() error {
		return logRules(step, rules.Seals, func(command *shardpb.Restore, batch []*pb.NamedSeal) { command.Seals = batch })
	}, func() error {
		return logRules(step, rules.Policies, func(command *shardpb.Restore, batch []*pb.RetentionPolicy) { command.Policies = batch })
	})
}

type spanRule interface {
	GetSpan() *pb.Span
	SizeVT() int
}

func logRules[Rule spanRule](step *restoreStep, rules []Rule, setRules func(*shardpb.Restore, []Rule)) error {
	for batch := range divideBatches(rules, Rule.SizeVT, step.Tuning.PageBytes/16) {
		var spans []*pb.Span
		for _, rule := range batch {
			spans = append(spans, rule.GetSpan())
		}
		command := newAddCommand(step.record, shardpb.GetHull(shardpb.MergeSpans(spans)))
		setRules(command, batch)
		_, err := step.logInTargetSpans(command)
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceSetting fails if the setting changes after the restore has left the step's state.
func (step *restoreStep) replaceSetting(name string, value []byte) error {
	return runInOrder(step.confirmState, func() error {
		return step.awaitCall(func(done func(*pb.Error)) {
			failure := step.checkState(step.restore)
			if failure == nil && name == security.RolesSetting {
				value, failure = step.Access.AdoptRoles(value)
			}
			if failure != nil {
				done(failure)
			} else {
				step.Directory.ReplaceSetting(name, value, done)
			}
		})
	})
}

func (step *restoreStep) copySettings() (err error) {
	for _, setting := range step.source.State.Settings.GetValues() {
		if err == nil && len(setting.Value) > 0 && slices.Contains(copiedSettings, string(setting.Key)) {
			err = step.replaceSetting(string(setting.Key), setting.Value)
		}
	}
	if err == nil {
		err = step.awaitCall(step.Access.WaitForRoles)
	}
	if err == nil {
		err = step.awaitCall(step.Purges.Limits.LogLimits)
	}
	return err
}

// attachSource records the marks and the stopped policies of a take-over in the ledger, and requests new bases.
func (step *restoreStep) attachSource() error {
	if !step.record.Restore.TakeOver {
		return nil
	}
	ledger := step.source.Ledger
	if step.hasPredecessorServed() { // This is the attachment that the directory has lost. Its sequence makes the successor merge the settings.
		attachment := step.newAttachment(step.source.url, ledger)
		attachment.Sequence, attachment.Status.Repository.WriterClusterId = 0, ledger.State.Summary.WriterClusterId
		attachment.Status.Repository.LedgerTimestamp = min(ledger.State.Summary.LedgerTimestamp, step.record.Restore.LedgerTimestamp)
		return step.replaceSetting(attachmentSetting, shardpb.MustMarshal(attachment))
	}
	segment, isWriter := &backuppb.Segment{Summary: proto.CloneOf(ledger.State.Summary)}, step.ownsLedger(ledger)
	segment.Summary.WriterClusterId, segment.Summary.AppendToken = uint64(step.ClusterID), 0
	step.addRowsTimestamp(segment)
	if rules, hasStoppedPolicy := step.listRestoredRules(); hasStoppedPolicy { // The next restore would otherwise have their rows, and remove them.
		_ = step.runBlocking(func() error {
			ledger.AddRuleChanges(segment, keyspan.Span{}, rules)
			return nil
		})
	}
	err := (&changeCollector{task: step.task, ledger: ledger}).addMarks(segment)
	if err == nil && isWriter {
		err = addURL(step.source.url, step.appendSegment(ledger, segment))
	}
	if err != nil {
		return err
	}
	attachment := step.newAttachment(step.source.url, ledger)
	attachment.Status.IsFenced = !isWriter
	attachment.Status.RequestedTimestamp, attachment.ChangeStartTimestamp = step.record.Timestamp, step.record.Timestamp
	return step.replaceSetting(attachmentSetting, shardpb.MustMarshal(attachment))
}
