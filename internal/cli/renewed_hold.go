package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// renewedHold is the expiring hold of a running command.
type renewedHold struct {
	app    *app
	purges pb.PurgesClient
	// request renews the hold, and has its timestamp.
	request       *pb.CreateHoldRequest
	stop, stopped chan struct{}
	// renewalError is the last failure of a renewal.
	renewalError error
}

func makeHoldName(commandName string) string {
	return commandName + "-" + strings.ToLower(rand.Text()[:8])
}

// keepHold creates the hold of request, and renews it until stopRenewals is called.
func (app *app) keepHold(ctx context.Context, request *pb.CreateHoldRequest) (*renewedHold, error) {
	purges, err := app.connectPurges()
	if err != nil {
		return nil, err
	}
	return app.keepHoldThrough(ctx, purges, request)
}

// keepHoldThrough is keepHold with a connection that several holds can share.
func (app *app) keepHoldThrough(ctx context.Context, purges pb.PurgesClient, request *pb.CreateHoldRequest) (*renewedHold, error) {
	created, err := callFleet(ctx, app, purges.CreateHold, request)
	if getExitCode(err) == exitOutcomeUnknown { // The hold expires, and the command has done nothing else.
		err = exitError{err, exitUnavailable}
	}
	if err != nil {
		return nil, err
	}
	request.Timestamp, request.IsRenewal = created.Timestamp, true
	hold := &renewedHold{app: app, purges: purges, request: request, stop: make(chan struct{}), stopped: make(chan struct{})}
	go hold.runRenewals()
	return hold, nil
}

// runRenewals cancels no renewal in flight, so that none can follow the release.
func (hold *renewedHold) runRenewals() {
	defer close(hold.stopped)
	for pb.GetErrorCode(hold.renewalError) != pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
		select {
		case <-hold.stop:
			return
		case <-time.After(min(hold.getDuration()/4, time.Minute)):
			// Should the hold expire, reads below the GC threshold fail.
			_, err := callFleet(context.Background(), hold.app, hold.purges.CreateHold, hold.request)
			hold.renewalError = cmp.Or(err, hold.renewalError)
		}
	}
	hold.app.printProgress("The hold %s was released or has expired. The command fails if its timestamp leaves the history.",
		hold.request.Name)
}

func (hold *renewedHold) getDuration() time.Duration {
	return time.Duration(hold.request.DurationSeconds) * time.Second
}

// stopRenewals releases the hold unless isKept is set, and returns the last failure of a renewal. hold may be nil.
func (hold *renewedHold) stopRenewals(isKept bool) (renewalError error) {
	if hold == nil {
		return nil
	}
	close(hold.stop)
	<-hold.stopped
	if !isKept {
		_, err := callFleet(context.Background(), hold.app, hold.purges.ReleaseHold, &pb.ReleaseHoldRequest{Name: hold.request.Name})
		if code := getExitCode(err); code == exitUnavailable || code == exitOutcomeUnknown {
			hold.app.printProgress("The hold %s remains for up to %s: %v", hold.request.Name, hold.getDuration(), err)
		}
	}
	return hold.renewalError
}
