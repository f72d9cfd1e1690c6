package clockhistory

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	settingName = "clock_history"

	sampleInterval   = 250 * time.Millisecond
	exchangeInterval = time.Second
	// storeInterval bounds the elapsed time that a reboot of all machines loses, in addition to the outage.
	storeInterval = 10 * time.Second
	maxBootCount  = 16
)

var exchangeMethod = rpc.NewMethod[purgepb.ClockHistory, purgepb.ClockHistory](177)

// Options configures a Tracker.
type Options struct {
	Loop      env.Loop
	Clock     *hlc.Clock
	Endpoint  *rpc.Endpoint
	Directory *directory.Directory
}

// Tracker keeps a node's copy of the cluster's elapsed time and clock history. Each node adds its observations, and exchanges
// its copy with the directory's leader, which stores it. It belongs to the node's loop.
type Tracker struct {
	options Options
	// origin is the elapsed time at monotonic time zero. It only rises.
	origin  time.Duration
	history history
	// lastSample is the offset at the last tick, and acceptedOffset the last one that entered history. Zero means none.
	lastSample, acceptedOffset time.Duration
	// reportedBoots are those that other nodes have sent since the last write of the setting.
	reportedBoots []*purgepb.BootOrigin
	// nextExchangeTime is monotonic.
	nextExchangeTime    time.Duration
	isLoaded, isCalling bool
}

// StartTracker is called before the loop runs.
func StartTracker(options Options) *Tracker {
	tracker := &Tracker{options: options}
	exchangeMethod.Handle(options.Endpoint, func(_ identity.NodeID, request *purgepb.ClockHistory, respond func(*purgepb.ClockHistory)) {
		if !tracker.isLoaded {
			respond(new(purgepb.ClockHistory))
			return
		}
		tracker.mergeHistory(request)
		tracker.reportedBoots = addBoots(tracker.reportedBoots, request.Boots)
		respond(encodeHistory(tracker.history, tracker.getElapsedTime()))
	})
	options.Loop.Post(tracker.runTick)
	return tracker
}

// GetSteps returns the steps up to the clock's present reference time. They are unknown until the node has read the stored
// history, and while it has no reference.
func (tracker *Tracker) GetSteps() (_ Steps, isKnown bool) {
	clock, now := tracker.options.Clock, tracker.getElapsedTime()
	if !tracker.isLoaded || !clock.HasReference() || tracker.acceptedOffset == 0 {
		return Steps{}, false
	}
	return Steps{
		history: tracker.history.addObservations(now, observation{tracker.acceptedOffset, now}),
		current: observation{time.Duration(clock.GetReferenceTime()) - now, now}, minStep: clock.GetMaxOffset() / 2,
	}, true
}

func (tracker *Tracker) getElapsedTime() time.Duration {
	return tracker.origin + tracker.options.Loop.GetMonotonicTime()
}

func (tracker *Tracker) runTick() {
	options := &tracker.options
	options.Loop.Schedule(env.GetAlignedDelay(options.Loop.GetWallTime(), sampleInterval), tracker.runTick)
	tracker.sampleClock()
	switch {
	case tracker.isCalling:
	case !tracker.isLoaded:
		tracker.loadHistory()
	case !version.ClockHistory.IsEnabled(options.Directory.GetClusterVersion()):
	case options.Directory.IsLeader():
		tracker.storeHistory()
	case options.Loop.GetMonotonicTime() >= tracker.nextExchangeTime:
		tracker.exchangeHistory()
	}
}

// sampleClock accepts a lower offset at its second sample, because a node that resumes from a suspension may correct
// its elapsed time just before its reference.
func (tracker *Tracker) sampleClock() {
	clock, now := tracker.options.Clock, tracker.getElapsedTime()
	if !clock.HasReference() {
		tracker.lastSample, tracker.acceptedOffset = 0, 0
		return
	}
	sample := time.Duration(clock.GetReferenceTime()) - now
	added := []observation{{max(sample, tracker.lastSample), now}}
	if tracker.acceptedOffset != 0 { // It may have lasted until now.
		added = append(added, observation{tracker.acceptedOffset, now})
	}
	tracker.history = tracker.history.addObservations(now, added...)
	tracker.lastSample, tracker.acceptedOffset = sample, added[0].offset
}

func (tracker *Tracker) mergeHistory(other *purgepb.ClockHistory) {
	tracker.origin = max(tracker.origin, time.Duration(other.ElapsedTime)-tracker.options.Loop.GetMonotonicTime())
	tracker.history = tracker.history.addObservations(tracker.getElapsedTime(), decodeHistory(other)...)
}

// decodeSetting treats an invalid value as an unset one, which the next write replaces.
func decodeSetting(value []byte) *purgepb.ClockHistory {
	stored := new(purgepb.ClockHistory)
	if stored.UnmarshalVT(value) != nil {
		return new(purgepb.ClockHistory)
	}
	return stored
}

func (tracker *Tracker) findOwnBoot(stored *purgepb.ClockHistory) (index int) {
	bootID := tracker.options.Loop.GetMachineBoot().ID
	return slices.IndexFunc(stored.Boots, func(boot *purgepb.BootOrigin) bool { return bootID != 0 && boot.BootId == bootID })
}

// listOwnBoot returns the boot of the node's machine, or nil if that is unknown.
func (tracker *Tracker) listOwnBoot() []*purgepb.BootOrigin {
	boot := tracker.options.Loop.GetMachineBoot()
	if boot.ID == 0 {
		return nil
	}
	return []*purgepb.BootOrigin{{BootId: boot.ID, ElapsedTime: int64(tracker.origin - boot.StartUptime)}}
}

// addBoots returns the last maxBootCount distinct boots, each with its highest elapsed time. It may modify the slice known.
func addBoots(known, added []*purgepb.BootOrigin) []*purgepb.BootOrigin {
	for _, next := range added {
		if index := slices.IndexFunc(known, func(other *purgepb.BootOrigin) bool { return other.BootId == next.BootId }); index >= 0 {
			next = &purgepb.BootOrigin{BootId: next.BootId, ElapsedTime: max(next.ElapsedTime, known[index].ElapsedTime)}
			known = slices.Delete(known, index, index+1)
		}
		known = append(known, next)
	}
	return known[max(0, len(known)-maxBootCount):]
}

func (tracker *Tracker) loadHistory() {
	options := &tracker.options
	tracker.isCalling = true
	options.Directory.SyncSetting(settingName, func(failure *pb.Error) {
		if tracker.isCalling = false; failure != nil {
			return
		}
		stored := decodeSetting(options.Directory.GetSetting(settingName))
		origin := max(0, time.Duration(stored.ElapsedTime)-options.Loop.GetMonotonicTime())
		if index := tracker.findOwnBoot(stored); index >= 0 {
			origin = max(origin, time.Duration(stored.Boots[index].ElapsedTime)+options.Loop.GetMachineBoot().StartUptime)
		}
		// The node's own observations were relative to its monotonic time.
		tracker.sampleClock()
		added := decodeHistory(stored)
		now := origin + options.Loop.GetMonotonicTime()
		if len(added) > 0 { // It may have lasted until this process started.
			added[len(added)-1].endTime = now
		}
		for _, own := range tracker.history {
			added = append(added, observation{own.offset - origin, own.endTime + origin})
		}
		tracker.origin, tracker.history, tracker.isLoaded = origin, history(nil).addObservations(now, added...), true
		tracker.lastSample, tracker.acceptedOffset = 0, 0
		tracker.sampleClock()
	})
}

func (tracker *Tracker) exchangeHistory() {
	options := &tracker.options
	leader := options.Directory.GetLeader()
	if leader == 0 || leader == options.Endpoint.GetNodeID() {
		return
	}
	tracker.isCalling, tracker.nextExchangeTime = true, options.Loop.GetMonotonicTime()+exchangeInterval
	request := encodeHistory(tracker.history, tracker.getElapsedTime())
	request.Boots = tracker.listOwnBoot()
	exchangeMethod.Call(options.Endpoint, leader, request, exchangeInterval, func(response *purgepb.ClockHistory, err error) {
		if tracker.isCalling = false; err == nil {
			tracker.mergeHistory(response)
		}
	})
}

// storeHistory writes the setting after a step, on a machine that it does not name, and once for each storeInterval.
func (tracker *Tracker) storeHistory() {
	options := &tracker.options
	stored, boot := decodeSetting(options.Directory.GetSetting(settingName)), options.Loop.GetMachineBoot()
	tracker.mergeHistory(stored)
	hasStepped := (tracker.history.getLastOffset() - decodeHistory(stored).getLastOffset()).Abs() > offsetTolerance
	lacksBoot := boot.ID != 0 && tracker.findOwnBoot(stored) < 0
	if len(tracker.history) == 0 || !hasStepped && !lacksBoot && tracker.getElapsedTime() < time.Duration(stored.ElapsedTime)+storeInterval {
		return
	}
	boots := addBoots(tracker.reportedBoots, tracker.listOwnBoot())
	tracker.isCalling, tracker.reportedBoots = true, nil
	options.Directory.UpdateSetting(settingName, func(old []byte) ([]byte, *pb.Error) {
		stored := decodeSetting(old)
		tracker.mergeHistory(stored)
		updated := encodeHistory(tracker.history, tracker.getElapsedTime())
		// A silent machine may have measured an outage that the elapsed time omits. Adding it later would make this step seem older.
		// In the first write after a reboot, the step may be that outage.
		if hasStepped && !lacksBoot {
			stored.Boots = nil
		}
		updated.Boots = addBoots(stored.Boots, boots)
		return shardpb.MustMarshal(updated), nil
	}, func(*pb.Error) { tracker.isCalling = false })
}
