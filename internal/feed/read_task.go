package feed

import (
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

type storageError struct {
	machine *shard.Machine
	err     error
}

// readTask advances the cursors of some polls once. It runs on a worker, which then owns the polls.
type readTask struct {
	polls []*poll
	// No further poll is read once remainingBytes is used.
	remainingBytes int
	mayBlock       bool
	readers        map[*shard.Machine]*shard.ChangeReader
	encoder        changeEncoder
	storageErrors  []storageError
}

func (task *readTask) readPolls() {
	task.readers = map[*shard.Machine]*shard.ChangeReader{}
	for _, poll := range task.polls {
		if task.remainingBytes <= 0 {
			break
		}
		task.encoder.encoded = poll.response.EncodedChanges
		for index := range poll.cursors {
			if cursor := &poll.cursors[index]; !cursor.isRefused {
				reader := task.readers[cursor.machine]
				if reader == nil {
					reader = task.openReader(cursor.machine)
					task.readers[cursor.machine] = reader
					defer reader.Close()
				}
				task.handleError(poll, cursor, task.advanceCursor(poll, cursor, reader))
			}
		}
		poll.response.EncodedChanges = task.encoder.encoded
		task.remainingBytes -= len(task.encoder.encoded)
		poll.isComplete = poll.isComplete || poll.response.IsBehind || len(task.encoder.encoded) > 0
	}
}

// openReader shares a sorted list among the polls of a round. A task that may block has one poll, which would not repay the sort.
func (task *readTask) openReader(machine *shard.Machine) *shard.ChangeReader {
	if task.mayBlock {
		return machine.OpenSeekingChangeReader()
	}
	return machine.OpenChangeReader()
}

func (task *readTask) handleError(poll *poll, cursor *polledCursor, err error) {
	if err == nil {
		return
	}
	if errors.Is(err, lsm.ErrWouldBlock) {
		poll.wouldBlock = true
		return
	}
	cursor.isRefused, poll.isComplete = true, true
	failure, isRefusal := errors.AsType[*pb.Error](err)
	if !isRefusal {
		task.storageErrors = append(task.storageErrors, storageError{cursor.machine, err})
	} else if failure.Code == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD {
		poll.response.Error = failure
	}
}

// advanceCursor reads the changes of cursor. If it reads only the first keys, it shortens cursor and adds the rest to the response.
// After an error, neither the cursor's timestamp nor the encoded changes have changed.
func (task *readTask) advanceCursor(poll *poll, cursor *polledCursor, reader *shard.ChangeReader) error {
	state, response := reader.State, &poll.response
	if shardSpan := state.Descriptor.GetKeySpan(); !shardSpan.ContainsSpan(cursor.GetKeySpan()) {
		if !shardSpan.ContainsKey(cursor.Start) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d has split", state.Descriptor.Id)
		}
		response.RefusedCursors = append(response.RefusedCursors, cursor.WithSpan(keyspan.Span{Start: shardSpan.End, End: cursor.End}))
		cursor.End, cursor.needsRoute, poll.isComplete = shardSpan.End, true, true
	}
	window := lsm.ChangeWindow{Span: cursor.GetKeySpan(), After: hlc.Timestamp(cursor.Timestamp)}
	if state.HighestTimestamp <= window.After {
		return nil
	}
	window.Through = min(state.GetResolvedTimestamp(window.Span), hlc.Timestamp(cursor.LimitTimestamp))
	if window.Through <= window.After {
		return nil
	}
	if failure := checkHistory(state, poll.request.RestrictedUser, window); failure != nil {
		return failure
	}
	encodedBytes := len(task.encoder.encoded)
	if encodedBytes >= int(poll.request.MaxBytes) {
		response.IsBehind = true
		return nil
	}
	read, err := reader.ReadChanges(window, int(poll.request.MaxBytes)-encodedBytes, task.mayBlock, &task.encoder)
	if err != nil {
		task.encoder.encoded = task.encoder.encoded[:encodedBytes]
		return err
	}
	if read.Through < window.Through || !read.Span.Equal(window.Span) {
		cursor.LimitTimestamp, response.IsBehind = uint64(window.Through), true // The parts meet there, and are joined again.
	}
	if !read.Span.Equal(window.Span) {
		response.Cursors = append(response.Cursors, cursor.WithSpan(keyspan.Span{Start: read.Span.End, End: cursor.End}))
	}
	cursor.End, cursor.Timestamp, cursor.hasAdvanced = read.Span.End, uint64(read.Through), true
	response.IsBehind = response.IsBehind || cursor.Timestamp == cursor.LimitTimestamp
	response.RolesVersion = shardpb.SelectNewerVersion(response.RolesVersion, state.RequestPolicy.GetRolesVersion())
	return nil
}

// checkHistory refuses a window that only the hold of another user than restrictedUser keeps readable.
func checkHistory(state *shard.State, restrictedUser string, window lsm.ChangeWindow) *pb.Error {
	if restrictedUser == "" || window.After >= state.RequestedGCThreshold || state.HasExpiringHold(restrictedUser, window.Span, window.After) {
		return nil
	}
	return newBelowHistoryError(window.After, state.RequestedGCThreshold)
}

func newBelowHistoryError(timestamp, historyStart hlc.Timestamp) *pb.Error {
	failure := pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "timestamp %d precedes the history, which starts at %d", timestamp, historyStart)
	failure.Timestamp = uint64(historyStart)
	return failure
}
