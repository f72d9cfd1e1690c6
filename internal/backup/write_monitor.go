package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/version"
)

// Leaders write the ledger and the change files. A node whose writes have stopped while a peer's succeed therefore names
// substitutes. In an outage of the whole repository no peer succeeds, and nothing changes.

const (
	// overdueIntervalCount is the number of ledger intervals within which a leader writes a change file or a segment.
	overdueIntervalCount = max(changeIntervalCount, idleRoundCount) + 1
	probedPeerCount      = 8
)

var writeProbeMethod = rpc.NewMethod[backuppb.WorkRequest, backuppb.WorkResponse](152)

// writeMonitor is what a node knows about its own and its peers' writes to the repository.
type writeMonitor struct {
	isRunning bool
	// progressTime is the last monotonic time at which the node wrote a file, and idleTime that at which it had none to write.
	progressTime, idleTime time.Duration
	attempts               [writeKindCount]writeAttempts
	// outageTime is the last monotonic time at which no peer could write.
	outageTime time.Duration
	// probe is the node's last probe, or nil.
	probe *writeProbe
	// peerOffset is the index of the first peer to ask.
	peerOffset int
	// failures has the last report of each node that cannot write.
	failures map[identity.NodeID]nodeFailure
}

type writeProbe struct {
	attachmentID uint64
	// The probe began at startTime, and its current call of the store at callStartTime. Both are monotonic.
	startTime, callStartTime time.Duration
	isFinished               bool
	err                      error
}

type nodeFailure struct {
	message string
	// receiveTime is monotonic.
	receiveTime time.Duration
}

func (service *Service) recordWrite() {
	service.writeMonitor.progressTime = service.Loop.GetMonotonicTime()
}

// monitorWrites runs on every node while the cluster has a repository.
func (task *task) monitorWrites() {
	monitor := &task.writeMonitor
	task.recordWrite()
	// probeFailure lasts until a probe succeeds. stallFailure is that of any probe during a stalled write, and lasts as long as that.
	var probeFailure, stallFailure error
	for hasFault := false; task.attachment != nil; task.sleep(task.Tuning.LedgerInterval / 2) {
		var failure error
		var keepsDirectory bool
		if !task.isLedgerWriter() && (task.changeWriter == nil || len(task.listOwnShards()) == 0) {
			monitor.idleTime = task.Loop.GetMonotonicTime()
		}
		isPaused := task.attachment.Status.IsFenced || task.IsRestoring()
		if isPaused {
			task.recordWrite()
		}
		if isPaused || !hasFault && !task.needsProbe() && !slices.ContainsFunc(monitor.attempts[:], task.isSuspect) {
			probeFailure, stallFailure = nil, nil
		} else {
			canPeerWrite := task.canPeerWrite() // The peers come first, so that the end of an outage restricts no node.
			task.recordPeerProbe(canPeerWrite)
			err := task.probeWrite(0)
			task.compareWithProbe(err)
			// A slow probe alone is no evidence, since some peer is always faster. The overdue write may also have finished meanwhile.
			// Nor is a failure or a delay that the peers have shared.
			if !canPeerWrite && !hasFault {
				probeFailure, monitor.outageTime = nil, task.Loop.GetMonotonicTime()
			} else if probeFailure != nil || task.isProbeConclusive() && task.needsProbe() {
				probeFailure = err
			}
			if !slices.ContainsFunc(monitor.attempts[:], task.isStalled) {
				stallFailure = nil
			} else if canPeerWrite {
				stallFailure = cmp.Or(err, stallFailure)
			}
			if canPeerWrite {
				failure = cmp.Or(probeFailure, task.getAttemptFailure(), stallFailure)
				ledger := monitor.attempts[ledgerWrite]
				keepsDirectory = probeFailure == nil && task.Directory.IsLeader() && task.getFailure(&ledger) == nil && !task.isStalled(ledger)
			}
		}
		if failure != nil && !hasFault {
			task.Logger.Warn("this node cannot write to the backup repository, so its peers write its files", "error", failure)
		}
		hasFault, task.stats.HasWriteFault = failure != nil, failure != nil
		if version.SubstituteWriters.IsEnabled(task.Directory.GetClusterVersion()) {
			task.Liveness.SetNoRepository(false)
			task.assignSubstitutes(failure, failure == nil || keepsDirectory)
		} else {
			task.handOverLeaderships(failure, keepsDirectory)
		}
	}
	task.substitutes, task.stats.HasWriteFault = substitutes{}, false
	task.Liveness.SetNoRepository(false)
	monitor.isRunning = false
}

// needsProbe reports whether a write is overdue. While a peer has a fault, that includes a node without a leadership: it may
// have the same fault, and must not be the peer's substitute then.
func (service *Service) needsProbe() bool {
	monitor := &service.writeMonitor
	for kind := range writeKindCount {
		if service.isOverdue(&monitor.attempts[kind]) {
			return true
		}
	}
	overdueTime := service.Loop.GetMonotonicTime() - overdueIntervalCount*service.Tuning.LedgerInterval
	return monitor.progressTime <= overdueTime && (monitor.idleTime <= overdueTime || slices.ContainsFunc(service.listActiveNodes(), service.hasWriteFault))
}

// hasWriteFault reports whether node has found that it cannot write, while a peer can.
func (service *Service) hasWriteFault(node identity.NodeID) bool {
	failure, isReported := service.writeMonitor.failures[node]
	return isReported && !service.isExpired(failure.receiveTime) || service.isRestricted(node)
}

func (service *Service) isExpired(receiveTime time.Duration) bool {
	return service.Loop.GetMonotonicTime()-receiveTime > overdueIntervalCount*service.Tuning.LedgerInterval
}

// isProbeConclusive reports whether the last probe has failed, or its current call has outlasted an S3 store's first repetition of a request.
func (service *Service) isProbeConclusive() bool {
	probe := service.writeMonitor.probe
	return probe != nil &&
		(probe.err != nil || !probe.isFinished &&
			service.Loop.GetMonotonicTime()-max(probe.callStartTime, service.writeMonitor.outageTime) >= service.Tuning.LedgerInterval*5/2)
}

// probeWrite returns the result of a write to the attached repository that began at most maxAge before the call.
// It fails after one ledger interval. The node runs one probe at a time.
func (task *task) probeWrite(maxAge time.Duration) error {
	target, startTime := task.attachment, task.Loop.GetMonotonicTime()
	if target == nil {
		return errors.New("the repository was detached")
	}
	url := target.Status.Repository.Url
	for now := startTime; now-startTime < task.Tuning.LedgerInterval; now = task.Loop.GetMonotonicTime() {
		switch probe := task.writeMonitor.probe; {
		case probe == nil || probe.isFinished && (probe.attachmentID != target.Id || probe.startTime < startTime-maxAge):
			task.writeMonitor.probe = &writeProbe{attachmentID: target.Id, startTime: now, callStartTime: now}
			task.startProbe(task.writeMonitor.probe, url, target.RepositoryId)
		case probe.isFinished:
			return probe.err
		}
		task.sleep(task.getPollInterval() / 4)
	}
	return fmt.Errorf("%s: a write has not finished within %s", url, task.Tuning.LedgerInterval)
}

func (service *Service) startProbe(probe *writeProbe, url string, repositoryID uint64) {
	nodeID := uint32(service.Endpoint.GetNodeID())
	service.startTask(func(task *task) {
		opened, err := task.openRepository(url, repositoryID)
		if err == nil {
			probe.callStartTime = task.Loop.GetMonotonicTime()
			err = addURL(url, task.runBlocking(func() error { return opened.ProbeWrite(nodeID) }))
		}
		if err == nil {
			task.recordWrite()
		}
		probe.isFinished, probe.err = true, err
	})
}

// canPeerWrite asks some peers to probe the repository. If none succeeds, the next call asks others.
func (task *task) canPeerWrite() bool {
	peers := slices.DeleteFunc(task.listActiveNodes(), func(node identity.NodeID) bool { return node == task.Endpoint.GetNodeID() })
	if len(peers) == 0 {
		return false
	}
	monitor, request := &task.writeMonitor, &backuppb.WorkRequest{RepositoryId: task.attachment.RepositoryId}
	canWrite, _ := awaitResult(task, func(done func(bool, *pb.Error)) {
		var once sync.Once
		askedCount, failedCount := min(len(peers), probedPeerCount), 0
		for index := range askedCount {
			peer := peers[(int(task.Endpoint.GetNodeID())+monitor.peerOffset+index)%len(peers)]
			writeProbeMethod.Call(task.Endpoint, peer, request, 2*task.Tuning.LedgerInterval, func(response *backuppb.WorkResponse, err error) {
				if err == nil && response.Error == nil {
					once.Do(func() { done(true, nil) })
				} else if failedCount++; failedCount == askedCount {
					done(false, nil)
				}
			})
		}
	})
	if !canWrite {
		monitor.peerOffset += probedPeerCount
	}
	return canWrite
}

func (service *Service) handleWriteProbe(_ identity.NodeID, request *backuppb.WorkRequest, respond func(*backuppb.WorkResponse)) {
	service.startTask(func(task *task) {
		if request.RepositoryId != task.attachment.GetRepositoryId() {
			respond(&backuppb.WorkResponse{Error: pb.NewInvalidError("the repository %x is not attached", request.RepositoryId)})
		} else {
			respond(&backuppb.WorkResponse{Error: convertError(cmp.Or(task.probeWrite(task.Tuning.LedgerInterval), task.getAttemptFailure()))})
		}
	})
}

// recordNodeFailure takes nil once the fault of node has ended.
func (service *Service) recordNodeFailure(node identity.NodeID, failure *pb.Error) {
	monitor := &service.writeMonitor
	if failure == nil {
		delete(monitor.failures, node)
		return
	}
	if monitor.failures == nil {
		monitor.failures = map[identity.NodeID]nodeFailure{}
	}
	monitor.failures[node] = nodeFailure{failure.Message, service.Loop.GetMonotonicTime()}
}

// getNodeFailure names the nodes that have recently reported that they cannot write, with the error of the first. It is nil without any.
func (service *Service) getNodeFailure() error {
	failures := service.writeMonitor.failures
	maps.DeleteFunc(failures, func(_ identity.NodeID, failure nodeFailure) bool { return service.isExpired(failure.receiveTime) })
	nodes := slices.Sorted(maps.Keys(failures))
	switch len(nodes) {
	case 0:
		return nil
	case 1:
		return fmt.Errorf("node %d cannot write to the repository: %s", nodes[0], failures[nodes[0]].message)
	}
	return fmt.Errorf("nodes %d cannot write to the repository; node %d: %s", nodes, nodes[0], failures[nodes[0]].message)
}
