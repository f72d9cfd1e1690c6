package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/tuple"
)

func init() { registerCommand(groupData, newRetentionCommand) }

func newRetentionCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "retention",
		Short: "Make the cluster remove the old rows of a span",
		Long: "Make the cluster remove the rows of a span once their last write is older than --keep. The innermost policy alone\n" +
			"governs a key. Its purges have receipts, and holds apply to them.",
		Example: "  tidemark retention set --prefix acme/ --keep 30d\n  tidemark retention set --prefix acme/legal/ --keep forever\n" +
			"  tidemark retention list\n  tidemark retention remove --prefix acme/legal/",
	}
	command.AddCommand(newRetentionChangeCommand(app, false), newSpanListCommand(app, "List the policies that overlap a span", app.listRetention), newRetentionChangeCommand(app, true))
	return command
}

// keepFlag is a whole number of seconds, or client.KeepForever.
type keepFlag time.Duration

func (flag *keepFlag) Set(text string) error {
	if text == "forever" {
		*flag = keepFlag(client.KeepForever)
		return nil
	}
	err := retentionFlag{(*durationFlag)(flag)}.Set(text)
	if keep := time.Duration(*flag); err == nil && (keep == 0 || keep%time.Second != 0 || keep/time.Second > pb.MaxKeepSeconds) {
		err = errors.New("expected whole seconds from 1s to 100y, or forever")
	}
	return err
}

func (flag *keepFlag) String() string {
	keep := time.Duration(*flag)
	switch {
	case keep == 0:
		return ""
	case keep == client.KeepForever:
		return "forever"
	case keep%(24*time.Hour) == 0:
		return fmt.Sprintf("%dd", keep/(24*time.Hour))
	case keep%time.Hour == 0:
		return fmt.Sprintf("%dh", keep/time.Hour)
	case keep%time.Minute == 0:
		return fmt.Sprintf("%dmin", keep/time.Minute)
	}
	return fmt.Sprintf("%ds", keep/time.Second)
}

func (*keepFlag) Type() string { return "duration" }

// policyRecord is the JSON form of a retention policy. KeepSeconds is absent for forever.
type policyRecord struct {
	PolicyID    string           `json:"policy_id"`
	Span        spanRecord       `json:"span"`
	Keep        string           `json:"keep"`
	KeepSeconds int64            `json:"keep_seconds,omitempty"`
	Timestamp   client.Timestamp `json:"timestamp,string"`
}

func getPolicySpan(policy client.RetentionPolicy) keyspan.Span {
	return keyspan.Span{Start: policy.Span.Start, End: policy.Span.End}
}

func (app *app) makePolicyRecord(policy client.RetentionPolicy) policyRecord {
	record := policyRecord{
		PolicyID: policy.ID, Span: app.makeSpanRecord(pb.NewSpan(getPolicySpan(policy))), Keep: (*keepFlag)(&policy.Keep).String(),
		Timestamp: policy.Timestamp,
	}
	if policy.Keep != client.KeepForever {
		record.KeepSeconds = int64(policy.Keep / time.Second)
	}
	return record
}

type retentionChangeFlags struct {
	// keep is zero for a removal.
	keep                               keepFlag
	isDryRun, isConfirmed, allowsLarge bool
}

func newRetentionChangeCommand(app *app, isRemoval bool) *cobra.Command {
	spans, flags := spanFlags{requiresSeparator: true}, retentionChangeFlags{}
	var tuplesPath string
	command := &cobra.Command{
		Use: "remove SPAN", Short: "Remove the policy of exactly a span, whose keys then follow the enclosing one", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isRemoval && flags.keep == 0 {
				return newInputError("--keep is missing, expected a duration such as 30d, or forever")
			}
			if command.Flags().Changed("tuples-from") {
				if !spans.isEmpty() || flags.isDryRun {
					return newInputError("--tuples-from cannot be combined with another span or --dry-run")
				}
				return app.setRetentions(command.Context(), tuplesPath, flags)
			}
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			return app.changeRetention(command.Context(), span, flags)
		},
	}
	spans.addTo(command)
	set := command.Flags()
	if !isRemoval {
		command.Use, command.Short = "set SPAN --keep DURATION|forever", "Add a policy, or replace that of the same span"
		set.Var(&flags.keep, "keep", "how long a row stays after its last write, such as 1min, 30d or 1y, or forever")
		set.StringVar(&tuplesPath, "tuples-from", "", "set a policy, without a preview, for each line of this `file`, which is a value of --tuple; - is standard input")
	}
	command.Long = command.Short + ".\nA change that shortens the retention of a key has the preview, the confirmation and the limits of a purge.\n\n" +
		spanHelp
	set.BoolVar(&flags.isDryRun, "dry-run", false, "show what would be removed at once, and change nothing")
	set.BoolVar(&flags.isConfirmed, "yes", false, "do not ask for confirmation")
	set.BoolVar(&flags.allowsLarge, "allow-large", false, "permit a shortening for all keys, or above the cluster's size and shard count limits")
	return command
}

// checkRetention asks the cluster what a change would do.
func (app *app) checkRetention(ctx context.Context, span keyspan.Span, keep time.Duration, allowsLarge bool) (*pb.ChangeRetentionResponse, error) {
	connection, err := app.connect()
	if err != nil {
		return nil, err
	}
	stub := pb.NewRetentionClient(connection)
	request := &pb.ChangeRetentionRequest{Span: pb.NewSpan(span), KeepsForever: keep == client.KeepForever, AllowLarge: allowsLarge, IsDryRun: true}
	if !request.KeepsForever {
		request.KeepSeconds = uint64(keep / time.Second)
	}
	method := stub.SetRetention
	if keep == 0 {
		method = stub.RemoveRetention
	}
	checked, err := callFleet(ctx, app, method, request)
	if err == nil && checked.Cutoff != 0 && !allowsLarge {
		err = refuseAllKeys(span)
	}
	return checked, err
}

func (app *app) changeRetention(ctx context.Context, span keyspan.Span, flags retentionChangeFlags) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	keep := time.Duration(flags.keep)
	checked, err := app.checkRetention(ctx, span, keep, flags.allowsLarge)
	if err != nil {
		return err
	}
	if flags.isDryRun || checked.Cutoff != 0 && !flags.isConfirmed {
		err = app.previewRetention(ctx, cluster, span, client.Timestamp(checked.Cutoff), flags.isDryRun)
		if err != nil || flags.isDryRun {
			return err
		}
	}
	options := client.RetentionOptions{AllowLarge: flags.allowsLarge, RefuseShortening: checked.Cutoff == 0}
	if keep == 0 { // Even without a policy, the removal stops a change whose outcome is unknown.
		err = cluster.RemoveRetention(ctx, toClientSpan(span), options)
		if err != nil {
			return err
		} else if !checked.HasPolicy {
			return newInputError("no policy has exactly the span %s; see 'tidemark retention list'", app.formatSpan(span))
		}
		return app.printResult(map[string]any{"span": app.makeSpanRecord(pb.NewSpan(span)), "state": "removed"}, func(writer io.Writer) {
			printRow(writer, "Removed:", app.formatSpan(span))
		})
	}
	policy, err := cluster.SetRetention(ctx, toClientSpan(span), keep, options)
	if err != nil {
		return err
	}
	record := app.makePolicyRecord(policy)
	return app.printResult(record, func(writer io.Writer) {
		printRow(writer, "Policy ID:", record.PolicyID)
		printRow(writer, "Span:", app.formatSpan(span))
		printRow(writer, "Keep:", record.Keep)
	})
}

// readTupleSpans returns the span of each line. All need the same number of elements, because a truncated line has a wider span.
func (app *app) readTupleSpans(input io.Reader) (spans []client.Span, err error) {
	elementCount := 0
	err = rowfile.ReadLines(input, func(line []byte) error {
		if slices.Contains(line, '\r') {
			return errors.New("the tuple has a carriage return; end lines with LF or CRLF")
		}
		parsed, err := (&spanFlags{tuples: []string{string(line)}}).getSpan(app)
		if err != nil {
			return err
		}
		elements, err := tuple.Unpack(parsed.Start)
		elementCount = cmp.Or(elementCount, len(elements))
		switch {
		case len(elements) != elementCount:
			return fmt.Errorf("the tuple has %s, expected %d as in the first line", formatCount(len(elements), "element"), elementCount)
		case elementCount == 1 && bytes.ContainsAny(bytes.TrimSpace(line), ";\t") && !slices.Contains(line, '"'):
			return errors.New("the tuple has a semicolon or tab; separate elements with commas, or put the string in double quotes")
		}
		spans = append(spans, toClientSpan(parsed))
		return err
	})
	return spans, err
}

// setRetentions sets one policy for each tuple in the file at path, after it has parsed all of them.
func (app *app) setRetentions(ctx context.Context, path string, flags retentionChangeFlags) error {
	input, err := app.openInput(path)
	if err != nil {
		return err
	}
	spans, err := app.readTupleSpans(input)
	if err != nil {
		return newInputError("%s: %w", path, err)
	}
	if !flags.isConfirmed && time.Duration(flags.keep) != client.KeepForever {
		question := fmt.Sprintf("Remove the rows of %s that are older than %s now, and the others as they age?", formatCount(len(spans), "span"), &flags.keep)
		if err := app.confirmAction(question); err != nil {
			return err
		}
	}
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	if err := cluster.SetRetentions(ctx, spans, time.Duration(flags.keep), client.RetentionOptions{AllowLarge: flags.allowsLarge}); err != nil {
		return fmt.Errorf("%w. Other spans may have their policy; repeat the command to complete it", err)
	}
	return app.printResult(map[string]any{"policy_count": len(spans)}, func(writer io.Writer) { printRow(writer, "Policies:", len(spans)) })
}

// previewRetention shows the rows that a change makes due at once, and asks for confirmation unless isDryRun is set.
// cutoff is zero if the change shortens no retention.
func (app *app) previewRetention(ctx context.Context, cluster *client.Client, span keyspan.Span, cutoff client.Timestamp, isDryRun bool) error {
	preview := &purgePreview{Cutoff: cutoff, Spans: []string{app.formatRawSpan(span)}, printedSpans: []string{app.formatSpan(span)}}
	if cutoff == 0 {
		return app.printResult(preview, func(writer io.Writer) { printRow(writer, "The change shortens the retention of no key.") })
	}
	policies, err := listPolicies(ctx, cluster, span)
	if err == nil {
		err = app.countCoveredRows(ctx, cluster, listGovernedSpans(span, policies), preview)
	}
	if err != nil {
		return err
	}
	if isDryRun {
		return app.printResult(preview, preview.print)
	}
	table := newTableWriter(app.stderr)
	preview.print(table)
	_ = table.Flush()
	err = app.confirmAction("Remove these rows now, and the others as they age?")
	if err != nil {
		return err
	}
	current, err := listPolicies(ctx, cluster, span)
	if err == nil && !slices.EqualFunc(current, policies, func(left, right client.RetentionPolicy) bool { return left.ID == right.ID }) {
		err = newExitError(exitPreconditionFailed, "the policies of %s have changed since the preview, so nothing was changed; repeat the command",
			app.formatSpan(span))
	}
	return err
}

// listPolicies returns the policies that overlap span, the enclosing ones included.
func listPolicies(ctx context.Context, cluster *client.Client, span keyspan.Span) (policies []client.RetentionPolicy, _ error) {
	for policy, err := range cluster.ListRetention(ctx, toClientSpan(span)) {
		if err != nil {
			return nil, err
		}
		policies = append(policies, policy)
	}
	return policies, nil
}

// listGovernedSpans returns the keys of span that no policy inside it has.
func listGovernedSpans(span keyspan.Span, policies []client.RetentionPolicy) []keyspan.Span {
	var policySpans []keyspan.Span
	for _, policy := range policies {
		policySpans = append(policySpans, getPolicySpan(policy))
	}
	return span.SubtractInnerSpans(policySpans)
}

func (app *app) listRetention(ctx context.Context, span keyspan.Span) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	records := []policyRecord{}
	var spans []keyspan.Span
	for policy, err := range cluster.ListRetention(ctx, toClientSpan(span)) {
		if err != nil {
			return err
		}
		records, spans = append(records, app.makePolicyRecord(policy)), append(spans, getPolicySpan(policy))
	}
	return app.printResult(map[string]any{"policies": records}, func(writer io.Writer) {
		printRow(writer, "SPAN", "KEEP", "POLICY ID")
		for index, record := range records {
			printRow(writer, app.formatSpan(spans[index]), record.Keep, record.PolicyID)
		}
	})
}
