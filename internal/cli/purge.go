package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	purgePollInterval = 500 * time.Millisecond
	receiptTimeout    = time.Second
	// purgePageLength is the number of receipts in one response.
	purgePageLength = 1000
)

func init() { registerCommand(groupData, newPurgeCommand) }

func newPurgeCommand(app *app) *cobra.Command {
	const summary = "Show the receipts of purges, follow their erasure, or undo them"
	command := &cobra.Command{Use: "purge", Short: summary, Long: summary + ".\n\n" + purgeDetails}
	command.AddCommand(newPurgeListCommand(app), newPurgeStatusCommand(app), newPurgeWaitCommand(app),
		newPurgeUndoCommand(app), newPurgeSettingsCommand(app), newPurgeReleaseCommand(app))
	return command
}

func (app *app) connectPurges() (pb.PurgesClient, error) {
	connection, err := app.connect()
	return pb.NewPurgesClient(connection), err
}

// waitForReceipt lets the next command of a script find a purge that has just committed. The purge
// does not depend on the directory, so the wait is short and its failure only makes the receipt nil.
func (app *app) waitForReceipt(ctx context.Context, purgeID string) (receipt *pb.Purge) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	if purges, err := app.connectPurges(); err == nil {
		receipt, _ = purges.GetPurge(ctx, &pb.GetPurgeRequest{Id: purgeID, ReadsLedgerState: true})
	}
	return receipt
}

// spanRecord is the JSON form of a span. An empty bound means none.
type spanRecord struct {
	Start    string `json:"start"`
	StartHex string `json:"start_hex,omitempty"`
	End      string `json:"end"`
	EndHex   string `json:"end_hex,omitempty"`
}

func (app *app) makeSpanRecord(span *pb.Span) (record spanRecord) {
	record.Start, record.StartHex = app.encodeData(span.Start)
	record.End, record.EndHex = app.encodeData(span.End)
	return record
}

// receiptKeyRecord is the JSON form of a key of a receipt.
type receiptKeyRecord struct {
	Key    string `json:"key"`
	KeyHex string `json:"key_hex,omitempty"`
}

type delayRecord struct {
	Reason  string   `json:"reason"`
	Message string   `json:"message"`
	NodeIDs []uint32 `json:"node_ids,omitempty"`
	Hold    string   `json:"hold,omitempty"`
}

type purgeBackupRecord struct {
	URL string `json:"url"`
	// ExpirationTimestamp is omitted under a legal hold, and for a detached repository.
	ExpirationTimestamp uint64 `json:"expiration_timestamp,string,omitempty"`
	IsDetached          bool   `json:"is_detached,omitempty"`
	LacksPurge          bool   `json:"lacks_purge,omitempty"`
}

// purgeRecord is the JSON form of a receipt.
type purgeRecord struct {
	PurgeID         string              `json:"purge_id"`
	Name            string              `json:"name"`
	Principal       string              `json:"principal"`
	PolicyID        string              `json:"policy_id,omitempty"`
	Spans           []spanRecord        `json:"spans"`
	Keys            []receiptKeyRecord  `json:"keys,omitempty"`
	Cutoff          uint64              `json:"cutoff,string"`
	CommitTimestamp uint64              `json:"commit_timestamp,string"`
	State           string              `json:"state"`
	ErasureDeadline uint64              `json:"erasure_deadline,string"`
	ErasedTimestamp uint64              `json:"erased_timestamp,string,omitempty"`
	Delays          []delayRecord       `json:"delays"`
	Backups         []purgeBackupRecord `json:"backups,omitempty"`
	LedgerState     string              `json:"ledger_state,omitempty"`
	// HasNewerRows is unset in a list, and if the spans cannot be read.
	HasNewerRows *bool `json:"has_newer_rows,omitempty"`
}

func (app *app) makePurgeRecord(purge *pb.Purge) purgeRecord {
	record := purgeRecord{
		PurgeID: purge.Id, Name: purge.Name, Principal: purge.Principal, Cutoff: purge.Cutoff, CommitTimestamp: purge.CommitTimestamp,
		PolicyID:        purge.PolicyId,
		State:           strings.ToLower(strings.TrimPrefix(purge.State.String(), "PURGE_STATE_")),
		ErasureDeadline: purge.ErasureDeadline, ErasedTimestamp: purge.ErasedTimestamp, Spans: []spanRecord{}, Delays: []delayRecord{},
	}
	for _, span := range purge.Spans {
		record.Spans = append(record.Spans, app.makeSpanRecord(span))
	}
	for _, key := range purge.Keys {
		text, hexText := app.encodeData(key)
		record.Keys = append(record.Keys, receiptKeyRecord{Key: text, KeyHex: hexText})
	}
	for _, backup := range purge.Backups {
		record.Backups = append(record.Backups, purgeBackupRecord{backup.Url, backup.ExpirationTimestamp, backup.IsDetached, backup.LacksPurge})
	}
	if purge.LedgerState != pb.LedgerState_LEDGER_STATE_UNSPECIFIED {
		record.LedgerState = strings.ToLower(strings.TrimPrefix(purge.LedgerState.String(), "LEDGER_STATE_"))
	}
	for _, delay := range purge.Delays {
		reason := strings.ToLower(strings.TrimPrefix(delay.Reason.String(), "ERASURE_DELAY_REASON_"))
		record.Delays = append(record.Delays, delayRecord{Reason: reason, Message: delay.Message, NodeIDs: delay.NodeIds, Hold: delay.HoldName})
	}
	return record
}

// formatLabel formats a name for a terminal, whatever --hex says.
func formatLabel(text string) string {
	if text == "" {
		return "-"
	}
	return new(app).formatData([]byte(text))
}

func formatTime(timestamp uint64) string {
	return client.Timestamp(timestamp).ToTime().Format(time.RFC3339)
}

// listPurgePages yields the pages of a listing. An error is yielded last.
func (app *app) listPurgePages(ctx context.Context, purges pb.PurgesClient, request *pb.ListPurgesRequest) iter.Seq2[*pb.ListPurgesResponse, error] {
	return func(yield func(*pb.ListPurgesResponse, error) bool) {
		for {
			page, err := callFleet(ctx, app, purges.ListPurges, request)
			if !yield(page, err) || page.GetNextPageToken() == "" {
				return
			}
			request.PageToken = page.NextPageToken
		}
	}
}

func newPurgeListCommand(app *app) *cobra.Command {
	var spans spanFlags
	var since timestampFlag
	var limit int
	command := &cobra.Command{
		Use:     "list [SPAN]",
		Short:   "List purges, newest first",
		Long:    "List purges, newest first. With a span, list those that overlap it.\n\n" + spanHelp,
		Example: "  tidemark purge list --prefix acme/",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if limit <= 0 {
				return newInputError("--limit is %d, expected at least 1", limit)
			}
			request := &pb.ListPurgesRequest{CommittedAfter: uint64(since), Limit: uint32(min(limit, purgePageLength)), ReadsLedgerState: true}
			if !spans.isEmpty() {
				span, err := spans.getSpan(app)
				if err != nil {
					return err
				}
				request.Span = pb.NewSpan(span)
			}
			return app.printPurgeList(command.Context(), request, limit)
		},
	}
	spans.addTo(command)
	command.Flags().Var(&since, "since", "list only the purges committed after this timestamp")
	command.Flags().IntVar(&limit, "limit", 100, "list at most this many purges")
	return command
}

func (app *app) printPurgeList(ctx context.Context, request *pb.ListPurgesRequest, limit int) error {
	purges, err := app.connectPurges()
	if err != nil {
		return err
	}
	var listed []*pb.Purge
	var hasMore bool
	var expiredThrough uint64
	for page, err := range app.listPurgePages(ctx, purges, request) {
		if err != nil {
			return err
		}
		expiredThrough = page.ExpiredThrough
		if listed = append(listed, page.Purges...); len(listed) >= limit {
			listed, hasMore = listed[:limit], len(listed) > limit || page.NextPageToken != ""
			break
		}
	}
	records := make([]purgeRecord, len(listed))
	for index, purge := range listed {
		records[index] = app.makePurgeRecord(purge)
	}
	if hasMore && !app.isJSON() {
		defer app.printProgress("Older purges exist; raise --limit to list them.")
	}
	result := map[string]any{"purges": records, "has_more": hasMore}
	if expiredThrough > request.CommittedAfter {
		if result["expired_through"] = strconv.FormatUint(expiredThrough, 10); !app.isJSON() {
			defer app.printProgress("Receipts of purges that committed by %s have expired, and may be missing.", formatTime(expiredThrough))
		}
	}
	return app.printResult(result, func(writer io.Writer) {
		printRow(writer, "ID", "COMMITTED", "STATE", "WAITS FOR", "NAME", "BY", "SPANS")
		for index, record := range records {
			var reasons []string
			for _, delay := range record.Delays {
				reasons = append(reasons, delay.Reason)
			}
			printRow(writer, record.PurgeID, formatTime(record.CommitTimestamp), record.State, cmp.Or(strings.Join(reasons, ","), "-"),
				formatLabel(record.Name), formatLabel(cmp.Or(record.PolicyID, record.Principal)), app.summarizeDeletes(listed[index]))
		}
	})
}

// summarizeDeletes returns the first span or key of purge, and the number of the others.
func (app *app) summarizeDeletes(purge *pb.Purge) (summary string) {
	if len(purge.Spans) > 0 {
		summary = app.formatSpan(purge.Spans[0].GetKeySpan())
	} else if len(purge.Keys) > 0 {
		summary = "key " + app.formatData(purge.Keys[0])
	}
	if otherCount := len(purge.Spans) + len(purge.Keys) - 1; otherCount > 0 {
		summary += fmt.Sprintf(" and %d more", otherCount)
	}
	return summary
}

// makePurgeRequest takes reference as an ID if it has the form of one, and otherwise as a name.
func makePurgeRequest(reference string) *pb.GetPurgeRequest {
	if _, isID := shardpb.ParsePurgeID(reference); isID {
		return &pb.GetPurgeRequest{Id: strings.ToLower(reference), ReadsLedgerState: true}
	}
	return &pb.GetPurgeRequest{Name: reference, ReadsLedgerState: true}
}

func newPurgeStatusCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "status ID|NAME",
		Short: "Show a purge's receipt, and what delays its erasure",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			purge, err := app.fetchPurge(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return app.printPurge(command.Context(), purge, false)
		},
	}
}

// printPurge prints a receipt. If requiresEmpty is set, it then fails unless its spans and keys hold no row.
func (app *app) printPurge(ctx context.Context, purge *pb.Purge, requiresEmpty bool) error {
	record, newerRows := app.makePurgeRecord(purge), "none"
	newer, readErr := app.findNewerRow(ctx, purge)
	if readErr != nil {
		newerRows = fmt.Sprintf("unknown (%v)", readErr)
	} else if record.HasNewerRows = new(newer != nil); newer != nil {
		newerRows = fmt.Sprintf("yes, such as %s, written at %s", app.formatData(newer.Key), formatTimestamp(newer.Timestamp))
	}
	err := app.printResult(record, func(writer io.Writer) {
		printRow(writer, "Purge ID:", record.PurgeID)
		printRow(writer, "Name:", formatLabel(record.Name))
		printRow(writer, "By:", formatLabel(cmp.Or(record.PolicyID, record.Principal)))
		for _, span := range purge.Spans {
			printRow(writer, "Span:", app.formatSpan(span.GetKeySpan()))
		}
		for _, key := range purge.Keys {
			printRow(writer, "Key:", app.formatData(key))
		}
		printRow(writer, "Cutoff:", formatTimestamp(record.Cutoff))
		printRow(writer, "Committed at:", formatTimestamp(record.CommitTimestamp))
		switch {
		case purge.State == pb.PurgeState_PURGE_STATE_ERASED && record.ErasedTimestamp > record.ErasureDeadline:
			printRow(writer, "State:", "erased from every disk by "+formatTime(record.ErasedTimestamp)+
				", which is after the deadline of "+formatTime(record.ErasureDeadline))
		case purge.State == pb.PurgeState_PURGE_STATE_ERASED:
			printRow(writer, "State:", "erased from every disk by "+formatTime(record.ErasedTimestamp))
		case purge.State == pb.PurgeState_PURGE_STATE_GIVEN_UP:
			printRow(writer, "State:", "given up")
		case purge.State == pb.PurgeState_PURGE_STATE_UNDONE:
			printRow(writer, "State:", "undone; its rows may have been loaded again")
		case client.NewTimestamp(time.Now()) > client.Timestamp(record.ErasureDeadline):
			printRow(writer, "State:", "committed; erasure is overdue since "+formatTime(record.ErasureDeadline))
		default:
			printRow(writer, "State:", "committed; erasure is due by "+formatTime(record.ErasureDeadline))
		}
		for _, delay := range record.Delays {
			printRow(writer, "Delay:", delay.Message)
		}
		for _, backup := range purge.Backups {
			printRow(writer, "Backups:", backup.Url+" "+describePurgeBackup(backup, record.LedgerState))
		}
		printRow(writer, "Newer rows:", newerRows)
	})
	switch {
	case err != nil || !requiresEmpty:
		return err
	case newer != nil:
		return newExitError(exitCheckFailed, "the purge is erased, but its spans hold newer rows, such as %s", app.formatData(newer.Key))
	}
	return readErr
}

// findNewerRow returns a row of the purge's spans or keys, or nil. Such a row was written after the cutoff, or loaded as of a later time.
func (app *app) findNewerRow(ctx context.Context, purge *pb.Purge) (*client.Row, error) {
	if purge.State == pb.PurgeState_PURGE_STATE_GIVEN_UP || purge.State == pb.PurgeState_PURGE_STATE_UNDONE {
		return nil, errors.New("the spans may also hold older rows")
	}
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return nil, err
	}
	for _, span := range purge.Spans {
		for row, err := range cluster.Scan(ctx, toClientSpan(span.GetKeySpan()), client.ScanOptions{Limit: 1}).All() {
			if err != nil {
				return nil, err
			}
			return &row, nil
		}
	}
	for keys := range slices.Chunk(purge.Keys, pb.MaxMultiGetKeyCount) {
		row, err := findFirstRow(ctx, cluster, keys)
		if row != nil || err != nil {
			return row, err
		}
	}
	if purge.HasHiddenKeys {
		return nil, newExitError(exitPermissionDenied, "the purge has further keys, which this user may not read")
	}
	return nil, nil
}

// findFirstRow returns the row of the first of keys that has one, or nil.
func findFirstRow(ctx context.Context, cluster *client.Client, keys [][]byte) (*client.Row, error) {
	results, err := cluster.MultiGet(ctx, keys, client.MultiGetOptions{})
	if errors.Is(err, client.ErrInvalidArgument) && len(keys) > 1 { // The rows exceed the size limit of a multi-get.
		row, err := findFirstRow(ctx, cluster, keys[:len(keys)/2])
		if row != nil || err != nil {
			return row, err
		}
		return findFirstRow(ctx, cluster, keys[len(keys)/2:])
	}
	for _, result := range results {
		if result.Found {
			return &result.Row, nil
		}
	}
	return nil, err
}

func newPurgeWaitCommand(app *app) *cobra.Command {
	var requiresEmpty bool
	command := &cobra.Command{
		Use:   "wait ID|NAME",
		Short: "Wait until a purge is erased from every disk",
		Long: "Wait until a purge is erased from every disk, which can take the whole erasure deadline.\n" +
			"It waits through outages, without a time limit unless --timeout is given.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			if command.Flags().Changed("timeout") {
				var cancel context.CancelFunc
				ctx, cancel = app.newRequestContext(ctx)
				defer cancel()
			}
			purge, err := app.waitForErasure(ctx, makePurgeRequest(arguments[0]))
			if err != nil {
				return err
			}
			return app.printPurge(command.Context(), purge, requiresEmpty)
		},
	}
	command.Flags().BoolVar(&requiresEmpty, "require-empty", false,
		"after the erasure, fail if the spans or keys hold newer rows or cannot be read")
	return command
}

// waitForErasure prints each change of the delays. Once a node has named the cluster, it retries while the cluster is unavailable.
func (app *app) waitForErasure(ctx context.Context, request *pb.GetPurgeRequest) (*pb.Purge, error) {
	purges, err := app.connectPurges()
	if err != nil {
		return nil, err
	}
	for printed := ""; ; {
		purge, err := callFleet(ctx, app, purges.GetPurge, request)
		isOutage := getExitCode(err) == exitUnavailable && app.clusterID.Load() != 0
		if purge.GetLedgerState() == pb.LedgerState_LEDGER_STATE_FENCED {
			return nil, newExitError(exitCheckFailed, "purge %s %s", purge.Id, pb.FencedLedgerMessage)
		}
		if purge.IsComplete() || err != nil && (ctx.Err() == nil && !isOutage || ctx.Err() != nil && printed == "") {
			return purge, err
		}
		if purge.GetState() == pb.PurgeState_PURGE_STATE_UNDONE {
			return nil, newExitError(exitCheckFailed, "purge %s was undone, and will not be reported erased", purge.Id)
		}
		var messages []string
		if purge.GetLedgerState() == pb.LedgerState_LEDGER_STATE_PENDING {
			messages = append(messages, "the ledger of the backups is not known to have the purge")
		}
		for _, delay := range purge.GetDelays() {
			messages = append(messages, delay.Message)
		}
		if purge.GetState() == pb.PurgeState_PURGE_STATE_GIVEN_UP {
			return nil, newExitError(exitCheckFailed, "purge %s will not be reported erased: %s", purge.Id, strings.Join(messages, "; "))
		}
		if current := cmp.Or(strings.Join(messages, "; "), "the cluster is unavailable"); current != printed && ctx.Err() == nil {
			printed = current
			app.printProgress("Not erased yet: %s.", current)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("the purge is not erased yet: %s: %w", printed, ctx.Err())
		case <-time.After(purgePollInterval):
		}
	}
}
