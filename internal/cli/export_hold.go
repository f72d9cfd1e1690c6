package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

// holdTimestamp creates the export's hold, and renews it until the returned function is called.
// That function releases it, unless isKept is set.
func (export *exporter) holdTimestamp(ctx context.Context, duration time.Duration) (release func(isKept bool), err error) {
	if export.isComplete {
		return func(bool) {}, nil
	}
	app := export.app
	purges, err := app.connectPurges()
	if err != nil {
		return nil, err
	}
	span, err := export.header.getSpan()
	if err != nil {
		return nil, err
	}
	request := &pb.CreateHoldRequest{
		Name: export.header.HoldID, Span: pb.NewSpan(span), Timestamp: export.header.ReadTimestamp,
		DurationSeconds: uint32(min(duration/time.Second, 1<<31)),
	}
	if export.hasVersions { // Zero, in a new export, selects the earliest readable timestamp.
		request.Timestamp = export.header.StartTimestamp
	}
	hold, err := callFleet(ctx, app, purges.CreateHold, request)
	if getExitCode(err) == exitOutcomeUnknown { // The hold expires, and nothing was exported.
		err = exitError{err, exitUnavailable}
	}
	if err != nil {
		return nil, fmt.Errorf("create the export's hold: %w", err)
	}
	if request.Timestamp = hold.Timestamp; export.hasVersions {
		// If the GC threshold has just passed the read timestamp, the first page reports that.
		export.header.StartTimestamp = min(hold.Timestamp, export.header.ReadTimestamp)
	}
	request.IsRenewal = true
	// Renewals are not canceled in flight, so that none can follow the release.
	ctx = context.WithoutCancel(ctx)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(min(duration/4, time.Minute)):
				// Should the hold expire, reads below the GC threshold fail.
				if _, err := callFleet(ctx, app, purges.CreateHold, request); err != nil {
					export.renewalError = err
				}
				if pb.GetErrorCode(export.renewalError) == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
					app.printProgress("The hold %s was released or has expired. The export fails if its timestamp leaves the history.", request.Name)
					return
				}
			}
		}
	}()
	release = func(isKept bool) {
		close(stop)
		if <-stopped; isKept {
			return
		}
		_, err := callFleet(ctx, app, purges.ReleaseHold, &pb.ReleaseHoldRequest{Name: request.Name})
		if code := getExitCode(err); code == exitUnavailable || code == exitOutcomeUnknown {
			app.printProgress("The hold %s remains for up to %s: %v", request.Name, duration, err)
		}
	}
	err = export.advanceReadTimestamp(ctx)
	if err != nil {
		release(false)
		return nil, err
	}
	return release, nil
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
