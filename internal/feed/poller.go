package feed

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/feed/feedpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// roundInterval is how often a node reads changes for the polls that wait on it.
	roundInterval = 60 * time.Millisecond
	// maxPollWait is when a poll is answered even without progress.
	maxPollWait = time.Second
	// At each multiple of idleEntryInterval, a watched shard logs an empty entry if its last one is older than maxIdleAge.
	idleEntryInterval = 500 * time.Millisecond
	maxIdleAge        = 200 * time.Millisecond
	// A poll whose cursors are older than maxRecentAge is catching up, and must not delay the others' reads of tables.
	maxRecentAge = 2 * time.Second
	// laneTaskCount is the number of polls of one lane that are read at once.
	laneTaskCount = 2
)

// polledCursor is a cursor with its replica, which only the loop may use.
type polledCursor struct {
	*feedpb.Cursor
	replica *replica.Replica
	machine *shard.Machine
	// needsRoute is set if the caller's route of the shard is outdated.
	isRefused, needsRoute, hasAdvanced bool
}

// poll is a PollRequest that waits on this node.
type poll struct {
	request                *feedpb.PollRequest
	cursors                []polledCursor
	response               feedpb.PollResponse
	respond                func(*feedpb.PollResponse)
	arrivalTime            time.Duration
	initialLowest          hlc.Timestamp
	isComplete, wouldBlock bool
}

// lane is a queue of polls whose reads may block.
type lane struct {
	polls     []*poll
	taskCount int
}

// poller serves the polls of a node's replicas. One round reads the recent changes of all polls from memory.
// A poll that needs more is read by itself, in a lane.
type poller struct {
	options *Options
	// waiting has the polls of the next round, oldest first.
	waiting                 []*poll
	isRoundScheduled        bool
	recentLane, catchUpLane lane
	// advancedReplicas have been asked for an empty entry since idleTick.
	advancedReplicas map[*replica.Replica]bool
	idleTick         hlc.Timestamp
}

func newPoller(options *Options) *poller {
	return &poller{options: options, advancedReplicas: map[*replica.Replica]bool{}}
}

func (poller *poller) handlePoll(from identity.NodeID, request *feedpb.PollRequest, respond func(*feedpb.PollResponse)) {
	added := &poll{
		request: request, respond: respond, arrivalTime: poller.options.Loop.GetMonotonicTime(),
		initialLowest: getLowestTimestamp(request.Cursors), cursors: make([]polledCursor, len(request.Cursors)),
	}
	for index, cursor := range request.Cursors {
		polled := &added.cursors[index]
		polled.Cursor = cursor
		if from == poller.options.Endpoint.GetNodeID() { // The caller shares its request, and repeats it after a timeout.
			polled.Cursor = cursor.WithSpan(cursor.GetKeySpan())
		}
		polled.replica = poller.options.Store.FindReplicaByKey(cursor.Start, false)
		if polled.replica == nil {
			polled.isRefused, added.isComplete = true, true
		} else {
			polled.machine = polled.replica.GetMachine()
		}
	}
	// The cursors that hold the feed back get the page first.
	slices.SortStableFunc(added.cursors, func(left, right polledCursor) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	if request.IsBehind {
		poller.addToLane(added)
	} else {
		poller.addToRound(added)
	}
}

func (poller *poller) addToRound(added *poll) {
	poller.waiting = append(poller.waiting, added)
	if !poller.isRoundScheduled {
		poller.scheduleRound(poller.getRoundDelay())
	}
}

// getRoundDelay aligns the rounds of all nodes, so that a feed gets their responses together.
func (poller *poller) getRoundDelay() time.Duration {
	return roundInterval - time.Duration(poller.options.Clock.GetPhysicalTime()%hlc.Timestamp(roundInterval))
}

func (poller *poller) scheduleRound(delay time.Duration) {
	poller.isRoundScheduled = true
	poller.options.Loop.Schedule(delay, poller.startRound)
}

func (poller *poller) startRound() {
	task := &readTask{polls: poller.waiting, remainingBytes: 1 + poller.options.MaxBufferedBytes/2}
	poller.waiting = nil
	poller.submitTask(task, func(unanswered []*poll) {
		poller.waiting, poller.isRoundScheduled = append(unanswered, poller.waiting...), false
		switch {
		case len(poller.waiting) == 0:
			clear(poller.advancedReplicas)
		case task.remainingBytes <= 0: // Some polls were not read.
			poller.scheduleRound(0)
		default:
			poller.scheduleRound(poller.getRoundDelay())
		}
	})
}

func (poller *poller) addToLane(added *poll) {
	selected := &poller.recentLane
	if poller.options.getAge(added.initialLowest) > maxRecentAge {
		selected = &poller.catchUpLane
	}
	selected.polls, added.wouldBlock = append(selected.polls, added), false
	poller.runLane(selected)
}

func (poller *poller) runLane(lane *lane) {
	for lane.taskCount < laneTaskCount && len(lane.polls) > 0 {
		next := lane.polls[0]
		lane.polls[0], lane.polls = nil, lane.polls[1:]
		if poller.options.Loop.GetMonotonicTime()-next.arrivalTime > maxPollWait { // Its caller could time out during the read.
			next.response.IsBehind = true
			next.sendResponse()
			continue
		}
		lane.taskCount++
		poller.submitTask(&readTask{polls: []*poll{next}, remainingBytes: 1, mayBlock: true}, func(unanswered []*poll) {
			lane.taskCount--
			for _, waiting := range unanswered {
				poller.addToRound(waiting)
			}
			poller.runLane(lane)
		})
	}
}

// submitTask runs task, answers its polls or moves them to a lane, and passes the others to done.
func (poller *poller) submitTask(task *readTask, done func(unanswered []*poll)) {
	options := poller.options
	options.Executor.Submit(env.TaskRead, func() {
		task.readPolls()
		options.Loop.Post(func() {
			for _, failed := range task.storageErrors {
				options.Store.Scrubber.ReportStorageError(failed.machine, failed.err)
			}
			now, clusterTime := options.Loop.GetMonotonicTime(), poller.updateIdleTick()
			done(slices.DeleteFunc(task.polls, func(read *poll) bool { return poller.finishRead(read, now, clusterTime) }))
		})
	})
}

// updateIdleTick returns the cluster's time, or zero if that is unknown.
func (poller *poller) updateIdleTick() (clusterTime hlc.Timestamp) {
	if poller.options.Clock.HasReference() {
		clusterTime = poller.options.Clock.GetReferenceTime()
	}
	if tick := clusterTime - clusterTime%hlc.Timestamp(idleEntryInterval); tick != poller.idleTick {
		poller.idleTick = tick
		clear(poller.advancedReplicas)
	}
	return clusterTime
}

// finishRead returns false if read must wait for the next round.
func (poller *poller) finishRead(read *poll, now time.Duration, clusterTime hlc.Timestamp) bool {
	lowest, waitTime := hlc.MaxTimestamp, now-read.arrivalTime
	for index := range read.cursors {
		cursor := &read.cursors[index]
		lowest = min(lowest, hlc.Timestamp(cursor.Timestamp))
		if cursor.isRefused {
			continue
		}
		local := cursor.replica
		if local.GetHighestLogTimestamp().Add(maxIdleAge) < poller.idleTick && !poller.advancedReplicas[local] && !local.IsClosed() {
			poller.advancedReplicas[local] = true
			local.WaitUntilReadable(nil, clusterTime, func(*pb.Error) {})
		}
		// A leader without progress may have been replaced without knowing it.
		if !local.IsLeader() || local.IsClosed() || waitTime >= maxPollWait && !cursor.hasAdvanced {
			cursor.needsRoute, read.isComplete = true, true
		}
	}
	switch {
	case read.wouldBlock && read.response.Error == nil:
		poller.addToLane(read)
	case read.isComplete || waitTime >= maxPollWait || waitTime >= time.Duration(read.request.WaitNanoseconds) && lowest > read.initialLowest:
		read.sendResponse()
	default:
		return false
	}
	return true
}

func (poll *poll) sendResponse() {
	response := &poll.response
	response.Cursors = slices.Grow(response.Cursors, len(poll.cursors))
	for _, cursor := range poll.cursors {
		if !cursor.isRefused && !cursor.needsRoute {
			response.Cursors = append(response.Cursors, cursor.Cursor)
			continue
		}
		response.RefusedCursors = append(response.RefusedCursors, cursor.Cursor)
		if cursor.replica != nil && !cursor.replica.IsClosed() {
			response.Routes = append(response.Routes, cursor.replica.GetRoute())
		}
	}
	poll.respond(response)
}
