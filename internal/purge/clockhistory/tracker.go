package clockhistory

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/rpc"
)

const (
	settingName    = "clock_history"
	sampleInterval = 250 * time.Millisecond
)

var exchangeMethod = rpc.NewMethod[purgepb.ClockHistory, purgepb.ClockHistory](177)

// Options configures a Tracker.
type Options struct {
	Loop      env.Loop
	Clock     *hlc.Clock
	Endpoint  *rpc.Endpoint
	Directory *directory.Directory
}

// Tracker samples the node's clock, and reports it to the directory's leader, which stores the cluster's history.
// It belongs to the node's loop.
type Tracker struct {
	options   Options
	estimator estimator
	// The times are monotonic. reportTime is that of the last report that the directory's leader has accepted, or zero.
	nextExchangeTime, loadTime, reportTime time.Duration
	// storedOffset is the highest one of the setting, in the node's monotonic time. A lower one ends when its node falls silent.
	storedOffset time.Duration
	imported     map[loggedOffsetKey]importedOffset
	// deferred has the offsets that the node imports once it has the elapsed time, even if it then no longer leads.
	deferred            map[loggedOffsetKey]bool
	isLoaded, isCalling bool
}

// StartTracker is called before the loop runs.
func StartTracker(options Options) *Tracker {
	tracker := &Tracker{options: options, estimator: estimator{boot: options.Loop.GetMachineBoot()}}
	exchangeMethod.Handle(options.Endpoint, func(_ identity.NodeID, request *purgepb.ClockHistory, respond func(*purgepb.ClockHistory)) {
		if !tracker.isLoaded || !options.Directory.IsLeader() {
			respond(new(purgepb.ClockHistory))
			return
		}
		respond(tracker.estimator.handleRequest(request, options.Loop.GetMonotonicTime()))
	})
	options.Loop.Post(func() {
		options.Directory.WatchSetting(settingName, func(value []byte) { tracker.estimator.observeSetting(value, options.Loop.GetMonotonicTime()) })
		tracker.runTick()
	})
	return tracker
}

// GetSteps returns the steps up to the clock's present reference time. They are unknown until the node has read the stored
// history, and while it has no reference.
func (tracker *Tracker) GetSteps() (_ Steps, isKnown bool) {
	clock, now := tracker.options.Clock, tracker.options.Loop.GetMonotonicTime()
	if !tracker.isLoaded || !clock.HasReference() || tracker.estimator.lastOffset == 0 {
		return Steps{}, false
	}
	return Steps{
		history: tracker.estimator.getHistory(now),
		current: observation{time.Duration(clock.GetReferenceTime()) - now, now}, minStep: clock.GetMaxOffset() / 2,
	}, true
}

// GetProvenTime returns the reference time less the forward steps of the last age. It returns zero unless the stored history
// has begun at least age ago, because that trusts the clocks of its beginning.
func (tracker *Tracker) GetProvenTime(age time.Duration) hlc.Timestamp {
	latest := &tracker.estimator.latest
	if len(latest.stored.GetOffsets()) == 0 || latest.origin+tracker.options.Loop.GetMonotonicTime() < age {
		return 0
	}
	steps, isKnown := tracker.GetSteps()
	if !isKnown {
		return 0
	}
	return tracker.options.Clock.GetReferenceTime().Add(-max(steps.GetForwardStep(age), steps.minStep))
}

func (tracker *Tracker) runTick() {
	options := &tracker.options
	options.Loop.Schedule(env.GetAlignedDelay(options.Loop.GetWallTime(), sampleInterval), tracker.runTick)
	tracker.sampleClock()
	now := options.Loop.GetMonotonicTime()
	stored := tracker.estimator.getStoredSnapshot()
	tracker.storedOffset = decodeHistory(stored.stored).getLastOffset() + stored.origin
	if tracker.isLoaded && options.Directory.IsLeader() {
		tracker.reportTime = now
	}
	switch {
	case tracker.isCalling:
	case !tracker.isLoaded:
		tracker.isCalling = true
		options.Directory.SyncSetting(settingName, func(failure *pb.Error) {
			tracker.isCalling, tracker.isLoaded, tracker.loadTime = false, failure == nil, options.Loop.GetMonotonicTime()
		})
	case options.Directory.IsLeader():
		tracker.storeHistory()
	case now >= tracker.nextExchangeTime:
		tracker.sendReport()
	}
}

func (tracker *Tracker) sampleClock() {
	now := tracker.options.Loop.GetMonotonicTime()
	tracker.estimator.addSample(tracker.measureOffset(now), now)
}

// measureOffset returns the lowest timestamp that the node can give a row less now, or zero if it gives none.
// After a step backwards, that timestamp stands still.
func (tracker *Tracker) measureOffset(now time.Duration) time.Duration {
	clock := tracker.options.Clock
	if !clock.HasReference() {
		return 0
	}
	return time.Duration(max(clock.GetReferenceTime(), clock.GetTimestamp().Add(-clock.GetMaxOffset()))) - now
}

func (tracker *Tracker) sendReport() {
	options := &tracker.options
	leader, now := options.Directory.GetLeader(), options.Loop.GetMonotonicTime()
	if leader == 0 || leader == options.Endpoint.GetNodeID() {
		return
	}
	tracker.isCalling, tracker.nextExchangeTime = true, now+exchangeInterval
	request := tracker.estimator.newRequest(now)
	exchangeMethod.Call(options.Endpoint, leader, request, exchangeInterval, func(response *purgepb.ClockHistory, err error) {
		if tracker.isCalling = false; err == nil {
			tracker.estimator.handleResponse(response, now, options.Loop.GetMonotonicTime())
			if response.ElapsedTime != 0 && time.Duration(response.ElapsedTime-request.ElapsedTime) <= exchangeInterval {
				tracker.reportTime = now
			}
		}
	})
}

func (tracker *Tracker) storeHistory() {
	options := &tracker.options
	if !tracker.estimator.isWriteDue(options.Loop.GetMonotonicTime()) {
		return
	}
	tracker.isCalling = true
	options.Directory.UpdateSetting(settingName, func(old []byte) ([]byte, *pb.Error) {
		tracker.sampleClock()
		return tracker.estimator.newSetting(old, options.Loop.GetMonotonicTime()), nil
	}, func(*pb.Error) { tracker.isCalling = false })
}
