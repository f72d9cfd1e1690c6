package backup

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
)

// maxNodeWorkCount is the number of requests that a dispatcher has in progress on one node.
const maxNodeWorkCount = 4

// After a pass over the requests, a dispatcher rests for restTime per whole itemsPerRest that it has visited, or about ten times as long.
// A pass for each response would block the loop of a large cluster.
const itemsPerRest, restTime = 1024, 20 * time.Millisecond

var workMethod = rpc.NewMethod[backuppb.WorkRequest, backuppb.WorkResponse](150).AsBulk()

// workItem is a request that has not succeeded.
type workItem struct {
	request *backuppb.WorkRequest
	// err is that of the last attempt.
	err error
	// isDeferred is set if it is expected to fail. Such items are the last of the queue.
	isDeferred bool
}

// dispatcher gives requests to the least busy of the nodes that can serve them, and repeats each until it succeeds.
type dispatcher struct {
	service       *Service
	queue, active []*workItem
	listNodes     func() []identity.NodeID
	// listCandidates returns the nodes that should serve request. If it is nil or returns none, all can.
	listCandidates func(request *backuppb.WorkRequest) []identity.NodeID
	// mayForward lets any node repeat a failed request, because only this node may be cut off from the candidates.
	mayForward bool
	// findShardStart, unless it is nil, returns the start key of request's shard. Each shard then has one request in progress at a time.
	findShardStart func(request *backuppb.WorkRequest) []byte
	// prepareAttempt, unless it is nil, replaces a request before each attempt.
	prepareAttempt func(*backuppb.WorkRequest) *backuppb.WorkRequest
	// onSuccess returns the request that continues the work, or nil.
	onSuccess func(*backuppb.WorkRequest, *backuppb.WorkResponse) *backuppb.WorkRequest

	nodeLoads map[identity.NodeID]int
	// progressTime is the monotonic time of the start or the last success.
	progressTime           time.Duration
	isCancelled, isResting bool
}

func (service *Service) newDispatcher() *dispatcher {
	return &dispatcher{
		service: service, listNodes: service.listActiveNodes, nodeLoads: map[identity.NodeID]int{}, progressTime: service.Loop.GetMonotonicTime(),
		onSuccess: func(*backuppb.WorkRequest, *backuppb.WorkResponse) *backuppb.WorkRequest { return nil },
	}
}

// replaceQueue makes items those that are not in progress.
func (dispatcher *dispatcher) replaceQueue(items []*workItem) {
	dispatcher.queue = items
	dispatcher.sendRequests()
}

func (dispatcher *dispatcher) isFinished() bool {
	return len(dispatcher.queue)+len(dispatcher.active) == 0
}

// findFailure returns the last error of an unfinished request for which matches is true, or nil.
func (dispatcher *dispatcher) findFailure(matches func(error) bool) error {
	for _, items := range [][]*workItem{dispatcher.active, dispatcher.queue} {
		for _, item := range items {
			if item.err != nil && matches(item.err) {
				return item.err
			}
		}
	}
	return nil
}

// findStall returns an error of an unfinished request if none has succeeded recently, or nil.
func (dispatcher *dispatcher) findStall() error {
	service := dispatcher.service
	return dispatcher.findFailure(func(error) bool {
		return service.Loop.GetMonotonicTime()-dispatcher.progressTime > service.Tuning.LedgerInterval
	})
}

// sendRequests starts what it can among the first requests. The owner also calls it periodically, because candidates change.
func (dispatcher *dispatcher) sendRequests() {
	if len(dispatcher.queue) == 0 || dispatcher.isCancelled || dispatcher.isResting {
		return
	}
	busyShards := map[string]bool{}
	for _, item := range dispatcher.active {
		busyShards[dispatcher.findShard(item)] = true
	}
	nodes := dispatcher.listNodes()
	var skipped []*workItem
	visitedCount := 0
	for limit := 16 * len(nodes); visitedCount < len(dispatcher.queue) && len(skipped) < limit; {
		item := dispatcher.queue[visitedCount]
		visitedCount++
		shard := dispatcher.findShard(item)
		if shard != "" && busyShards[shard] {
			skipped, limit = append(skipped, item), limit+1
		} else if node, candidateCount := dispatcher.selectNode(item, nodes); dispatcher.nodeLoads[node] < maxNodeWorkCount {
			busyShards[shard] = true
			dispatcher.sendRequest(node, item)
		} else if skipped = append(skipped, item); candidateCount == len(nodes) {
			break
		}
	}
	dispatcher.queue = dispatcher.queue[visitedCount-len(skipped):]
	copy(dispatcher.queue, skipped)
	if restCount := (visitedCount + len(dispatcher.active)) / itemsPerRest; restCount > 0 {
		dispatcher.isResting = true
		dispatcher.service.Loop.Schedule(time.Duration(restCount)*restTime, func() {
			dispatcher.isResting = false
			dispatcher.sendRequests()
		})
	}
}

// findShard returns a text that identifies the shard of item, or an empty one if a shard may have several requests in progress.
func (dispatcher *dispatcher) findShard(item *workItem) string {
	if dispatcher.findShardStart == nil {
		return ""
	}
	return "/" + string(dispatcher.findShardStart(item.request))
}

// selectNode returns the least busy candidate for item. nodes are all active ones.
func (dispatcher *dispatcher) selectNode(item *workItem, nodes []identity.NodeID) (node identity.NodeID, candidateCount int) {
	var candidates []identity.NodeID
	if dispatcher.listCandidates != nil && (item.err == nil || !dispatcher.mayForward) {
		candidates = dispatcher.listCandidates(item.request)
	}
	if len(candidates) == 0 {
		candidates = nodes
	}
	loads := dispatcher.nodeLoads
	return slices.MinFunc(candidates, func(left, right identity.NodeID) int { return cmp.Compare(loads[left], loads[right]) }), len(candidates)
}

func (dispatcher *dispatcher) sendRequest(node identity.NodeID, item *workItem) {
	service := dispatcher.service
	if dispatcher.prepareAttempt != nil {
		item.request = dispatcher.prepareAttempt(item.request)
	}
	dispatcher.active = append(dispatcher.active, item)
	dispatcher.nodeLoads[node]++
	workMethod.Call(service.Endpoint, node, item.request, service.Tuning.WorkTimeout, func(response *backuppb.WorkResponse, err error) {
		dispatcher.active = slices.DeleteFunc(dispatcher.active, func(other *workItem) bool { return other == item })
		dispatcher.nodeLoads[node]--
		if response.GetError() != nil {
			err = response.Error
		}
		if err != nil {
			dispatcher.retryRequest(node, item, err)
		} else if !dispatcher.isCancelled {
			dispatcher.progressTime = service.Loop.GetMonotonicTime()
			next := dispatcher.onSuccess(item.request, response)
			if next != nil {
				dispatcher.queue = slices.Insert(dispatcher.queue, 0, &workItem{request: next})
			}
		}
		dispatcher.sendRequests()
	})
}

// retryRequest counts node as busy for a while, so that another gets the request.
func (dispatcher *dispatcher) retryRequest(node identity.NodeID, item *workItem, err error) {
	item.err = fmt.Errorf("node %d: %w", node, err)
	index := len(dispatcher.queue)
	for !item.isDeferred && index > 0 && dispatcher.queue[index-1].isDeferred {
		index--
	}
	dispatcher.queue, dispatcher.nodeLoads[node] = slices.Insert(dispatcher.queue, index, item), dispatcher.nodeLoads[node]+maxNodeWorkCount
	dispatcher.service.Loop.Schedule(2*dispatcher.service.getPollInterval(), func() {
		dispatcher.nodeLoads[node] -= maxNodeWorkCount
		dispatcher.sendRequests()
	})
}

// runRequests returns once each of requests has succeeded, or check has returned an error. It calls check periodically.
func (task *task) runRequests(work *dispatcher, requests []*backuppb.WorkRequest, check func() error) (err error) {
	var items []*workItem
	for _, request := range requests {
		items = append(items, &workItem{request: request})
	}
	for work.replaceQueue(items); !work.isFinished() && err == nil; work.sendRequests() {
		task.sleep(task.getPollInterval() / 4)
		err = cmp.Or(work.findFailure(isPermanent), check())
	}
	work.isCancelled = true
	return err
}
