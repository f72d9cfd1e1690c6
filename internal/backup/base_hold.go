package backup

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

const holdName = "tidemark-backup"

// baseHold is an expiring hold of all keys. Without change files all spans need the same timestamp, so a base
// that has outlasted the history takes one for its next attempt. A failed call is left to a later round.
type baseHold struct {
	// timestamp is zero unless this writer has created or renewed the hold.
	timestamp uint64
	isBusy    bool
	// renewalTime is the monotonic time from which it is renewed.
	renewalTime time.Duration
	err         error
}

func (held *baseHold) createOrRenew(service *Service) {
	now := service.Loop.GetMonotonicTime()
	if held.isBusy || held.timestamp != 0 && now < held.renewalTime {
		return
	}
	held.isBusy = true
	duration := max(service.Tuning.WorkTimeout, time.Minute)
	request := &pb.CreateHoldRequest{Name: holdName, Span: pb.NewSpan(keyspan.Span{}), DurationSeconds: uint32(duration.Seconds())}
	service.Purges.Holds.CreateHold(request, hold.Owner{}, func(created *pb.Hold, failure *pb.Error) {
		*held = baseHold{timestamp: created.GetTimestamp(), renewalTime: now + duration/4}
		if failure != nil {
			held.err = failure
		}
	})
}

func (held *baseHold) releaseHold(service *Service) {
	isOwn := func(listed *pb.Hold) bool {
		return listed.Name == holdName && listed.ExpirationTimestamp != 0 && listed.Principal == ""
	}
	held.err = nil
	if held.isBusy || !slices.ContainsFunc(service.Purges.Holds.ListHolds(), isOwn) {
		return
	}
	held.isBusy = true
	requireOwn := func(released *pb.Hold) *pb.Error {
		if !isOwn(released) {
			return pb.NewInvalidError("the hold %q belongs to a user", holdName)
		}
		return nil
	}
	service.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: holdName}, "", requireOwn, func(*pb.Hold, *pb.Error) { *held = baseHold{} })
}
