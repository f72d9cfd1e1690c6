package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/server/admin"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/metrics"
)

const (
	// consolePurgeTimeout keeps the page current while the directory, which holds the receipts, is down.
	consolePurgeTimeout = time.Second
	// overduePageLength bounds the receipts that one refresh reads to find overdue purges.
	overduePageLength = 1000
)

type consolePurge struct {
	ID                     string `json:"id"`
	Name                   string `json:"name"`
	Spans                  string `json:"spans"`
	CommitUnixMilliseconds int64  `json:"commit_time"`
	CutoffUnixMilliseconds int64  `json:"cutoff_time"`
	Cutoff                 uint64 `json:"cutoff,string"`
	IsErased               bool   `json:"is_erased"`
	// FinalState describes a purge that no longer waits and will not be erased, and is otherwise empty.
	FinalState string `json:"final_state"`
	// PolicyID is set if a retention policy has made the purge.
	PolicyID string `json:"policy_id"`
	// Backups says what the repository still holds, and IsRestorable that a restore may return the rows.
	Backups      string `json:"backups"`
	IsRestorable bool   `json:"is_restorable"`
	// IsLate is set if the purge was erased after its deadline.
	IsLate bool `json:"is_late"`
	// DeadlineFraction is the part of the time from the commit to the erasure deadline that has passed.
	DeadlineFraction float64 `json:"deadline_fraction"`
	// Delay summarizes DelayDetails.
	Delay        string `json:"delay"`
	DelayDetails string `json:"delay_details"`
}

type consolePurgeList struct {
	Rows    []consolePurge `json:"rows"`
	HasMore bool           `json:"has_more"`
}

type consoleHold struct {
	Name                  string `json:"name"`
	Span                  string `json:"span"`
	Principal             string `json:"principal"`
	StartUnixMilliseconds int64  `json:"start_time"`
	// ExpirationUnixMilliseconds is zero for a hold that lasts until it is released.
	ExpirationUnixMilliseconds int64 `json:"expiration_time"`
	IsPending                  bool  `json:"is_pending"`
}

func toUnixMilliseconds(timestamp uint64) int64 { return int64(timestamp / uint64(time.Millisecond)) }

// addPurges completes state with the holds, purges and seals, if their shards answer in time.
func (console *console) addPurges(ctx context.Context, state *consoleState) error {
	server := console.server
	erasedThrough, err := backend.ReadOnLoop(ctx, server.Loop, server.Node.Directory.GetErasedThrough)
	if err != nil {
		return err
	}
	if reported := server.ExcludeGivenUpPurges(erasedThrough); reported > hlc.MinValidTimestamp {
		state.ErasedThrough = toUnixMilliseconds(uint64(reported))
	}
	ctx, cancel := context.WithTimeout(ctx, consolePurgeTimeout)
	defer cancel()
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() { state.Seals = console.describeSeals(ctx) })
	readers.Go(func() { state.Holds = console.describeHolds(ctx) })
	if recent, err := server.ListRecentPurges(ctx, consoleRowCount+1); err == nil && console.addErasureTimes(ctx, recent) == nil {
		state.RecentPurges = console.describePurges(recent, consoleRowCount)
	}
	if console.overdue.readPage(ctx, server, erasedThrough) == nil {
		givenUp, _ := server.GetGivenUpPurges() // They are listed before their deadline, since they wait for the operator.
		state.OverduePurges = console.describePurges(slices.Concat(givenUp, console.overdue.purges), consoleRowCount)
	}
	return nil
}

// describeHolds returns nil unless the directory confirms the node's copy of the holds before ctx ends.
func (console *console) describeHolds(ctx context.Context) []consoleHold {
	holds, err := guard.CallOnLoop(ctx, console.server.Loop, func(done func([]*pb.Hold, *pb.Error)) {
		console.server.Node.Directory.SyncRecords(func(failure *pb.Error) { done(console.server.Node.Purges.Holds.ListHolds(), failure) })
	})
	if err != nil {
		return nil
	}
	rows := []consoleHold{}
	for _, hold := range holds {
		rows = append(rows, consoleHold{escapeLabel(hold.Name), describeSpan(hold.Span.GetKeySpan()), escapeLabel(hold.Principal),
			toUnixMilliseconds(hold.Timestamp), toUnixMilliseconds(hold.ExpirationTimestamp), hold.IsPending})
	}
	return rows
}

// addErasureTimes sets the recorded ErasedTimestamp of the erased purges whose deadline has passed.
func (console *console) addErasureTimes(ctx context.Context, purges []*pb.Purge) error {
	progress, err := guard.CallOnLoop(ctx, console.server.Loop, console.server.Node.Purges.Receipts.GetProgress)
	if err != nil {
		return err
	}
	catalog := console.server.NewPurgeCatalog()
	for _, purge := range purges {
		if purge.State == pb.PurgeState_PURGE_STATE_ERASED && purge.ErasureDeadline < uint64(progress.Now) {
			if _, err := catalog.AddErasureTime(ctx, purge, progress); err != nil {
				return err
			}
		}
	}
	return nil
}

// overdueScan cycles through the receipts that may not be erased. They can be many, so each refresh reads one page.
type overdueScan struct {
	// pageToken is empty at the start of a cycle.
	pageToken string
	// purges are the overdue ones found so far, oldest first, except that those which a hold delays come last.
	purges []*pb.Purge
}

func (scan *overdueScan) readPage(ctx context.Context, server *admin.Server, erasedThrough hlc.Timestamp) error {
	progress, err := guard.CallOnLoop(ctx, server.Loop, server.Node.Purges.Receipts.GetProgress)
	if err != nil {
		return err
	}
	page, err := server.NewPurgeCatalog().List(ctx, &pb.ListPurgesRequest{CommittedAfter: uint64(erasedThrough), Limit: overduePageLength,
		PageToken: scan.pageToken})
	if err != nil {
		return err
	}
	earlier := slices.DeleteFunc(slices.Clone(scan.purges), func(purge *pb.Purge) bool { // The page has the current state of its receipts.
		return slices.ContainsFunc(page.Purges, func(current *pb.Purge) bool { return current.Id == purge.Id })
	})
	purges := slices.Concat(earlier, page.Purges)
	for _, purge := range purges {
		purge.Delays = nil
	}
	if err := server.NewPurgeCatalog().DescribeErasure(ctx, progress, purges...); err != nil {
		return err
	}
	purges = slices.DeleteFunc(purges, func(purge *pb.Purge) bool {
		return purge.State != pb.PurgeState_PURGE_STATE_COMMITTED || purge.ErasureDeadline > uint64(progress.Now)
	})
	getRank := func(purge *pb.Purge) float64 {
		return metrics.ConvertBool(slices.ContainsFunc(purge.Delays, func(delay *pb.ErasureDelay) bool { return delay.HoldName != "" }))
	}
	slices.SortFunc(purges, func(left, right *pb.Purge) int {
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(left.Id, right.Id))
	})
	scan.pageToken, scan.purges = page.NextPageToken, slices.Clone(purges[:min(len(purges), consoleRowCount+1)])
	return nil
}

// describePurges describes the first limit of purges.
func (console *console) describePurges(purges []*pb.Purge, limit int) *consolePurgeList {
	list := &consolePurgeList{HasMore: len(purges) > limit}
	for _, purge := range purges[:min(len(purges), limit)] {
		const maxSpanCount = 3
		var spans, delays, details []string
		for _, span := range purge.Spans[:min(len(purge.Spans), maxSpanCount)] {
			spans = append(spans, describeSpan(span.GetKeySpan()))
		}
		if len(purge.Spans) > maxSpanCount {
			spans = append(spans, fmt.Sprintf("and %d more", len(purge.Spans)-maxSpanCount))
		}
		for _, key := range purge.Keys[:min(len(purge.Keys), maxSpanCount)] {
			spans = append(spans, "key "+strconv.Quote(string(key)))
		}
		if len(purge.Keys) > maxSpanCount {
			spans = append(spans, fmt.Sprintf("and %d more keys", len(purge.Keys)-maxSpanCount))
		}
		backups, isRestorable := describeBackups(purge)
		for _, delay := range purge.Delays {
			delays, details = append(delays, summarizeDelay(delay)), append(details, escapeLabel(delay.Message))
		}
		age := time.Since(hlc.Timestamp(purge.CommitTimestamp).ToTime())
		list.Rows = append(list.Rows, consolePurge{ID: purge.Id, Name: escapeLabel(purge.Name), Spans: strings.Join(spans, "\n"),
			CommitUnixMilliseconds: toUnixMilliseconds(purge.CommitTimestamp), CutoffUnixMilliseconds: toUnixMilliseconds(purge.Cutoff),
			Cutoff: purge.Cutoff, IsErased: purge.State == pb.PurgeState_PURGE_STATE_ERASED,
			PolicyID: purge.PolicyId, Backups: backups, IsRestorable: isRestorable,
			FinalState:       console.describeFinalState(purge),
			IsLate:           purge.ErasedTimestamp > purge.ErasureDeadline,
			DeadlineFraction: float64(age) / float64(purge.ErasureDeadline-purge.CommitTimestamp),
			Delay:            "waits for " + strings.Join(delays, ", "), DelayDetails: strings.Join(details, "\n")})
	}
	return list
}

// describeBackups returns the fields Backups and IsRestorable.
func describeBackups(purge *pb.Purge) (text string, isRestorable bool) {
	text, isRestorable = describeAttachedBackups(purge)
	for _, backup := range purge.Backups {
		if backup.IsDetached {
			text = strings.TrimPrefix(text+"; "+escapeLabel(backup.Url)+" "+backup.DescribeDetachment(), "; ")
			isRestorable = isRestorable || backup.LacksPurge
		}
	}
	return text, isRestorable
}

func describeAttachedBackups(purge *pb.Purge) (text string, isRestorable bool) {
	switch {
	case purge.LedgerState == pb.LedgerState_LEDGER_STATE_FENCED:
		return "a restore may return the rows: the purge " + pb.FencedLedgerMessage, true
	case purge.LedgerState == pb.LedgerState_LEDGER_STATE_PENDING:
		return "a restore may return the rows: the ledger of the backups is not known to have the purge", true
	case len(purge.Backups) == 0 || purge.Backups[0].IsDetached:
		return "", false
	case purge.Backups[0].ExpirationTimestamp == 0:
		return "the backups may hold the rows while a legal hold keeps them", false
	}
	expiration := hlc.Timestamp(purge.Backups[0].ExpirationTimestamp).ToTime().UTC()
	return "the backups may hold the rows until " + expiration.Format("2006-01-02 15:04:05 UTC"), false
}

func (console *console) describeFinalState(purge *pb.Purge) string {
	switch purge.State {
	case pb.PurgeState_PURGE_STATE_UNDONE:
		return "undone: its rows may have been loaded again"
	case pb.PurgeState_PURGE_STATE_GIVEN_UP:
		unrepeated, isKnown := console.server.GetGivenUpPurges()
		if isKnown && !slices.ContainsFunc(unrepeated, func(other *pb.Purge) bool { return other.Id == purge.Id }) {
			return "given up by a recovery, and repeated by a later purge"
		}
	}
	return ""
}

func summarizeDelay(delay *pb.ErasureDelay) string {
	switch delay.Reason {
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_HISTORY:
		return "history expiry"
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_GC_HOLD:
		return fmt.Sprintf("the hold %q", delay.HoldName)
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_UNREACHABLE_NODE:
		return admin.FormatNodes(delay.NodeIds)
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_COMPACTION:
		return "compaction"
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_RECOVERY:
		return "a repetition, because a recovery may have given it up"
	case pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK:
		return "the restored disk of " + admin.FormatNodes(delay.NodeIds) + ", on which erased rows have reappeared"
	}
	return "confirmation"
}

type consoleSeal struct {
	SealName string `json:"seal_name"`
	Span     string `json:"span"`
}

type consoleSealList struct {
	Rows []consoleSeal `json:"rows"`
	// IsPartial is set if seals or shards were left out.
	IsPartial bool `json:"is_partial"`
}

// describeSeals returns the first seals of the cluster, or nil if it finds none before ctx ends.
func (console *console) describeSeals(ctx context.Context) *consoleSealList {
	var seals []*pb.NamedSeal
	remaining := pb.NewSpan(keyspan.Span{})
	for remaining != nil && len(seals) <= consoleRowCount {
		page, err := console.server.ListSeals(ctx, remaining.GetKeySpan())
		if err != nil && len(seals) == 0 {
			return nil
		} else if err != nil {
			break
		}
		seals, remaining = pb.MergeNamedSeals(append(seals, page.NamedSeals...)), page.RemainingSpan
	}
	list := &consoleSealList{IsPartial: remaining != nil || len(seals) > consoleRowCount}
	for _, seal := range seals[:min(len(seals), consoleRowCount)] {
		list.Rows = append(list.Rows, consoleSeal{escapeLabel(seal.Name), describeSpan(seal.Span.GetKeySpan())})
	}
	return list
}
