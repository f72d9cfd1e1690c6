package directory

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// MaxSettingBytes is the largest value of a setting. Every node holds every setting.
const MaxSettingBytes = 256 << 10

// GetSetting returns the node's immutable copy of a setting, or nil if it is unset.
func (directory *Directory) GetSetting(name string) []byte {
	return directory.catalog.Get(catalog.GetSettingKey(name)).GetSetting().GetValue()
}

// WatchSetting calls watcher with the setting's value now, and after each change.
func (directory *Directory) WatchSetting(name string, watcher func(value []byte)) {
	directory.watchers[name] = append(directory.watchers[name], watcher)
	watcher(directory.GetSetting(name))
}

// GetSettingSequence returns the version of the node's copy of a setting, or zero if it was never written.
func (directory *Directory) GetSettingSequence(name string) uint64 {
	return directory.catalog.Get(catalog.GetSettingKey(name)).GetSequence()
}

// HasRecordsBeforeSetting reports whether the node has every record that was written before its copy of a setting, which may be ahead.
func (directory *Directory) HasRecordsBeforeSetting(name string) bool {
	return directory.hasSequence(directory.GetSettingSequence(name))
}

// SyncSetting calls done once the node has a value of the setting that was current after the call began.
// Sync alone does not ensure that, because a deposed leader may still answer reports.
func (directory *Directory) SyncSetting(name string, done func(*pb.Error)) {
	directory.callService(&directorypb.ServiceRequest{ReadSetting: name}, callTimeout, func(response *directorypb.ServiceResponse) {
		directory.waitForSettings(response.Setting.GetSequence(), response.Error, done)
	})
}

// SyncSettingOnAllNodes is SyncSetting on each node that may hold a row. A decommissioned node is one until it has reported its erasure.
// A node that joins later is not asked.
func (directory *Directory) SyncSettingOnAllNodes(name string, done func(*pb.Error)) {
	directory.SyncRecords(func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		var nodeIDs []uint32
		for _, node := range directory.catalog.GetNodeIDs() {
			if record := directory.GetNode(node); !record.GetIsErased() && record.GetState() != pb.NodeState_NODE_STATE_DESTROYED {
				nodeIDs = append(nodeIDs, uint32(node))
			}
		}
		directory.callAgents(nodeIDs, func() *directorypb.AgentRequest { return &directorypb.AgentRequest{SyncSetting: name} }, done)
	})
}

// UpdateSetting is ChangeSetting for an update that no user has requested.
func (directory *Directory) UpdateSetting(name string, update func(old []byte) ([]byte, *pb.Error), done func(*pb.Error)) {
	directory.ChangeSetting(name, "", nil, update, done)
}

// ReplaceSetting makes one attempt to store value. It fails with CONFLICT unless the node's copy of the setting is current.
func (directory *Directory) ReplaceSetting(name string, value []byte, done func(*pb.Error)) {
	setting := &directorypb.Setting{Name: name, Value: value}
	request := &directorypb.SetSettingRequest{Setting: setting, ExpectedSequence: directory.GetSettingSequence(name)}
	directory.changeRecords(&directorypb.ServiceRequest{SetSetting: request}, done)
}

// ChangeSetting atomically replaces a setting with the result of update; an empty result unsets it. update may run
// several times, also on its own earlier result, so it must be idempotent. It does not run if an earlier attempt has
// applied change, which may be nil. On success this node has the new value, and the others have it within a report interval.
//
// The node runs one update of a setting at a time for each principal, so that none can outnumber the others' attempts.
func (directory *Directory) ChangeSetting(name, principal string, change *Change, update func(old []byte) ([]byte, *pb.Error),
	done func(*pb.Error),
) {
	key, queues := settingQueueKey{name, principal}, directory.changes.settingQueues
	next := &settingUpdate{leaderCall: directory.newLeaderCall(callTimeout), key: key, change: change, update: update, done: done}
	if queues[key] = append(queues[key], next); len(queues[key]) == 1 {
		next.runAttempt()
	}
}

type settingQueueKey struct{ name, principal string }

// settingUpdate is one call of ChangeSetting.
type settingUpdate struct {
	*leaderCall
	key    settingQueueKey
	change *Change
	update func(old []byte) ([]byte, *pb.Error)
	done   func(*pb.Error)
}

func (call *settingUpdate) runAttempt() {
	directory, name := call.directory, call.key.name
	finishUnlessRetried := func(failure *pb.Error, retriedCode pb.ErrorCode) {
		if failure.GetCode() != retriedCode || !call.scheduleRetry(failure, call.runAttempt) {
			call.finish(failure)
		}
	}
	// An attempt uses the value in the response, and only a finished call waits for a report. That favors the calls that have lost a race.
	read := &directorypb.ServiceRequest{ReadSetting: name, Change: call.change}
	directory.callService(read, callTimeout, func(response *directorypb.ServiceResponse) {
		if response.Error != nil || response.IsRepeated {
			directory.waitForSettings(response.Sequence, response.Error, call.finish)
			return
		}
		value, failure := call.update(response.Setting.GetSetting().GetValue())
		if failure != nil {
			directory.waitForSequence(response.Sequence, nil, func(*pb.Error) { finishUnlessRetried(failure, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) })
			return
		}
		request := &directorypb.SetSettingRequest{Setting: &directorypb.Setting{Name: name, Value: value}, ExpectedSequence: response.Setting.GetSequence()}
		directory.callService(&directorypb.ServiceRequest{SetSetting: request, Change: call.change}, callTimeout, func(response *directorypb.ServiceResponse) {
			directory.waitForSettings(response.Sequence, response.Error, func(failure *pb.Error) {
				finishUnlessRetried(failure, pb.ErrorCode_ERROR_CODE_CONFLICT)
			})
		})
	})
}

// finish ends the call, and starts the next one of its queue.
func (call *settingUpdate) finish(failure *pb.Error) {
	queues, loop := call.directory.changes.settingQueues, call.directory.options.Loop
	if remaining := slices.Delete(queues[call.key], 0, 1); len(remaining) == 0 {
		delete(queues, call.key)
	} else {
		queues[call.key] = remaining
		next := remaining[0]
		loop.Post(func() {
			if loop.GetMonotonicTime() < next.deadline {
				next.runAttempt()
			} else {
				next.finish(newUnavailableError("the user's earlier changes of setting %q took over %v", next.key.name, callTimeout))
			}
		})
	}
	call.done(failure)
}
