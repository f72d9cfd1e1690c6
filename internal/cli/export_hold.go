package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// holdTimestamp creates the export's hold. It returns nil if the file is already complete.
func (export *exporter) holdTimestamp(ctx context.Context, duration time.Duration) (*renewedHold, error) {
	span, err := export.header.GetSpan()
	if export.isComplete || err != nil {
		return nil, err
	}
	request := &pb.CreateHoldRequest{
		Name: export.header.HoldID, Span: pb.NewSpan(span), Timestamp: export.header.ReadTimestamp,
		DurationSeconds: uint32(min(duration/time.Second, 1<<31)),
	}
	if export.hasVersions { // Zero, in a new export, selects the earliest readable timestamp.
		request.Timestamp = export.header.StartTimestamp
	}
	hold, err := export.app.keepHold(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("create the export's hold: %w", err)
	}
	err = export.advanceReadTimestamp(ctx)
	if err != nil {
		return nil, errors.Join(err, hold.stopRenewals(false))
	}
	if export.hasVersions {
		// If the GC threshold has just passed the read timestamp, the first page reports that.
		export.header.StartTimestamp = min(hold.request.Timestamp, export.header.ReadTimestamp)
	}
	return hold, nil
}

// advanceReadTimestamp moves the timestamp of a new export past the creation of its hold. Once the history has passed an
// earlier one, its reads would need the read-held permission.
func (export *exporter) advanceReadTimestamp(ctx context.Context) error {
	if !export.isLatest {
		return nil
	}
	cutoff, err := export.cluster.GetTimestamp(ctx, toClientSpan(export.remaining))
	if errors.Is(err, client.ErrCutoffTimeout) {
		return newExitError(exitUnavailable, "a shard of the span had no quorum within --timeout %s", export.app.cutoffTimeout)
	}
	export.header.ReadTimestamp = max(export.header.ReadTimestamp, uint64(cutoff))
	return err
}
