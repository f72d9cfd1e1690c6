package backup

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// holdNamePattern matches the names of base holds. Those of release 0.9.0 have no suffix.
var holdNamePattern = regexp.MustCompile(`^tidemark-backup(-[0-9a-f]{16})?$`)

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

func isBaseHold(listed *pb.Hold) bool {
	return listed.ExpirationTimestamp != 0 && listed.Principal == "" && listed.Span.GetKeySpan().Equal(keyspan.Span{}) &&
		holdNamePattern.MatchString(listed.Name)
}

// findBaseHoldName returns the name of a hold that any writer of the cluster has created, or "".
func (service *Service) findBaseHoldName() string {
	holds := service.Purges.Holds.ListHolds()
	if index := slices.IndexFunc(holds, isBaseHold); index >= 0 {
		return holds[index].Name
	}
	return ""
}

func (held *baseHold) createOrRenew(service *Service) {
	now := service.Loop.GetMonotonicTime()
	if held.isBusy || held.timestamp != 0 && now < held.renewalTime {
		return
	}
	held.isBusy = true
	duration := max(service.Tuning.WorkTimeout, time.Minute)
	name := service.findBaseHoldName()
	if name == "" { // Users choose among the same names, and receipts show them the earlier ones.
		name = fmt.Sprintf("tidemark-backup-%016x", service.Random.Uint64())
	}
	request := &pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(keyspan.Span{}), DurationSeconds: uint32(duration.Seconds())}
	service.Purges.Holds.CreateHold(request, hold.Owner{}, func(created *pb.Hold, failure *pb.Error) {
		*held = baseHold{timestamp: created.GetTimestamp(), renewalTime: now + duration/4}
		if failure != nil {
			held.err = failure
		}
	})
}

func (held *baseHold) releaseHold(service *Service) {
	name := service.findBaseHoldName()
	held.err = nil
	if held.isBusy || name == "" {
		return
	}
	held.isBusy = true
	requireOwn := func(released *pb.Hold) *pb.Error {
		if !isBaseHold(released) {
			return pb.NewInvalidError("the hold %q belongs to a user", name)
		}
		return nil
	}
	service.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: name}, "", requireOwn, func(*pb.Hold, *pb.Error) { *held = baseHold{} })
}
