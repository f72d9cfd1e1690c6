package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// minChargedReadBytes is the expected result size from which a read needs room in its window. maxRequestCount bounds the others.
	minChargedReadBytes = 32 << 10
	// resultSizeDecayDivisor gives the part by which each smaller result lowers the expected size.
	resultSizeDecayDivisor = 8
)

// readWindows bounds the rows that are on their way to this node. A read is charged the size of its shard's recent results.
// Each shard may have one read in any case, so those that wait for an unavailable shard delay no other.
type readWindows struct {
	limitBytes, usedBytes int
	byShard               map[identity.ShardID]*readWindow
}

type readWindow struct {
	// expectedBytes is the largest value until hasResult is set.
	expectedBytes, usedBytes int
	hasResult                bool
	// waiters is empty while usedBytes is zero. Key prefixes take turns.
	waiters admission.Queue[func()]
}

// getWindow returns nil unless request reads the rows of a data shard.
func (windows *readWindows) getWindow(request *pb.Request, route *pb.Route) *readWindow {
	id := route.GetShard().GetShardID()
	if request == nil || request.Get == nil && request.Scan == nil && request.MultiGet == nil || route == nil || id.IsSystem() {
		return nil
	}
	window := windows.byShard[id]
	if window == nil {
		window = &readWindow{expectedBytes: pb.MaxValueBytes}
		windows.byShard[id] = window
	}
	return window
}

// hasRoom leaves at least as much for other shards as the shard of window takes.
func (windows *readWindows) hasRoom(window *readWindow) bool {
	return window.usedBytes == 0 || window.expectedBytes < minChargedReadBytes || window.usedBytes < windows.limitBytes-windows.usedBytes
}

// chargeRead returns the argument of finishRead.
func (windows *readWindows) chargeRead(window *readWindow) (chargedBytes int) {
	if window == nil || window.expectedBytes < minChargedReadBytes {
		return 0
	}
	windows.usedBytes += window.expectedBytes
	window.usedBytes += window.expectedBytes
	return window.expectedBytes
}

// finishRead records the size of a result, and runs handleResult. A further page that this requests precedes the waiters,
// because its read already holds rows.
func (windows *readWindows) finishRead(window *readWindow, chargedBytes int, response *coordinatorpb.ShardResponse, handleResult func()) {
	if window == nil {
		handleResult()
		return
	}
	windows.usedBytes -= chargedBytes
	window.usedBytes -= chargedBytes
	if result := response.GetResponse(); result != nil {
		if !window.hasResult {
			window.hasResult, window.expectedBytes = true, 0
		}
		resultBytes := len(result.Scan.GetEncodedRows()) + len(result.Get.GetRow().GetValue())
		window.expectedBytes = max(resultBytes, window.expectedBytes-window.expectedBytes/resultSizeDecayDivisor)
	}
	handleResult()
	for window.waiters.GetCount() > 0 && windows.hasRoom(window) {
		window.waiters.PopNext()()
	}
}

// waitForWindow makes the call's next attempt once window has room, unless the call has expired by then.
func (call *shardCall) waitForWindow(window *readWindow, request *pb.Request) {
	first, second := admission.HashPrefixes(admission.GetKey(request))
	window.waiters.PushValue(func() {
		if call.job.hasExpired(call.startTime) {
			call.handleFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the read has waited on node %d for the unanswered reads of its shard", call.job.coordinator.options.NodeID))
		} else {
			call.makeAttempt()
		}
	}, 1, first, second)
}
