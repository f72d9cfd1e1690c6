package replica

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// On a disk that has only the space for the node's next start, the log has a budget. A leader logs only what fits in its own
// budget and in those of a quorum, and refuses the rest at once. Elections, rejoins and moves are exempt, because latest reads and
// repairs need them, so followers accept more than the budget. See journal/bugs/full-leader-cannot-restart.md.

// The log may grow by the free space that remains, divided by one of these. The budget is therefore an eighth of the space
// that was free at its start, and followers accept a quarter.
const leaderBudgetDivisor, followerBudgetDivisor = 7, 3

// logBudget is zero unless DiskState.LimitsLog is set.
type logBudget struct {
	// baseBytes is the smallest size of the log since the budget began.
	baseBytes int64
	// availableBytes were free when the log had measuredBytes.
	availableBytes, measuredBytes int64
}

func (budget *logBudget) update(state DiskState, logBytes int64) {
	if !state.LimitsLog {
		*budget = logBudget{}
		return
	}
	*budget = logBudget{baseBytes: min(cmp.Or(budget.baseBytes, logBytes), logBytes), availableBytes: state.AvailableBytes, measuredBytes: logBytes}
}

// allowsSize reports whether the log may reach logBytes.
func (budget *logBudget) allowsSize(logBytes, divisor int64) bool {
	remainingBytes := budget.availableBytes - max(logBytes-budget.measuredBytes, 0)
	return max(logBytes-budget.baseBytes, 0)*divisor < remainingBytes
}

func (host *Host) isLogLimited() bool { return host.diskFlags&flagLogLimited != 0 }

// hasLogBudget reports whether the node may choose to log byteCount more bytes.
func (host *Host) hasLogBudget(byteCount int) bool {
	return !host.isLogLimited() || host.logBudget.allowsSize(host.Log.GetBytes()+int64(byteCount), leaderBudgetDivisor)
}

// hasSpaceForAppend reports whether a follower may log entries. Otherwise it falls behind.
func (host *Host) hasSpaceForAppend(entries []raft.Entry) bool {
	if !host.isLogLimited() {
		return true
	}
	logBytes := host.Log.GetBytes()
	for _, entry := range entries {
		logBytes += int64(len(entry.Data))
	}
	return host.logBudget.allowsSize(logBytes, followerBudgetDivisor)
}

// checkLogBudget reports why the leader may not log byteCount more bytes. The code is UNAVAILABLE if a successor may.
func (leadership *leadership) checkLogBudget(byteCount int) *pb.Error {
	replica := leadership.replica
	node, successorFlag := leadership.findFullNode(flagNoEntries), flagNoEntries
	if replica.host.hasLogBudget(leadership.proposer.batch.GetSize() + byteCount) {
		if node == 0 || leadership.hasQuorumWithSpace(flagNoEntries, false) {
			return nil
		}
	} else if node = replica.host.Node; replica.host.hasLogBudget(0) {
		successorFlag = flagLogLimited
	}
	if leadership.hasQuorumWithSpace(successorFlag, false) {
		replica.requestTick()
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is handing over its leadership, because the disk is full")
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d cannot log an entry: the disk of node %d is full", replica.shardID, node)
}

// checkCommandBudget is checkLogBudget for an internal command. Only a Prepare can be refused for good: the others are repeated.
func (leadership *leadership) checkCommandBudget(command *shardpb.Command) *pb.Error {
	// A full disk must not prevent a revocation, or the higher limit of a purge that frees space.
	if leadership.findFullNode(flagLogLimited) == 0 || command.GetSetRequestPolicy() != nil {
		return nil
	}
	failure := leadership.checkLogBudget(command.SizeVT())
	if failure != nil && command.GetPrepare() == nil {
		failure.Code = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	}
	return failure
}

// NeedsLogBudget reports whether every entry of the leader's shard is charged to the log budget of a node.
func (replica *Replica) NeedsLogBudget() bool {
	leadership := replica.leadership
	return leadership != nil && leadership.findFullNode(flagLogLimited) != 0 && !leadership.hasQuorumWithSpace(flagLogLimited, false)
}
