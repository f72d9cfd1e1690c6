package directory

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/service"
)

// Change identifies one change of one object.
type Change = directorypb.Change

// NewRolesCheck returns a change without a token, which the service only checks against the current roles. It is for an
// operation that no later one reverses. It is nil if rolesSequence is zero.
func NewRolesCheck(rolesSequence uint64) *Change {
	if rolesSequence == 0 {
		return nil
	}
	return &Change{Fence: &pb.Fence{RolesSequence: rolesSequence}}
}

// changeState is a node's state for the changes that it sends or executes.
type changeState struct {
	// localTokens has the highest token of each object whose changes this process executes in memory.
	localTokens map[string]uint64
	// isDrainAccepted is Directory.isDraining without the drains whose check of the quorums is in progress.
	isDrainAccepted bool
	// settingQueues has the unfinished updates of each setting and principal. The first one runs.
	settingQueues map[settingQueueKey][]*settingUpdate
}

func newChangeState() changeState {
	return changeState{localTokens: map[string]uint64{}, settingQueues: map[settingQueueKey][]*settingUpdate{}}
}

// IssueFence returns a fence whose token is above that of every fence that was issued before the call.
func (directory *Directory) IssueFence(done func(*pb.Fence, *pb.Error)) {
	directory.callService(&directorypb.ServiceRequest{ReadSequence: true}, callTimeout, func(response *directorypb.ServiceResponse) {
		done(&pb.Fence{Token: response.Sequence}, response.Error)
	})
}

// RecordChange logs a change that alters no record.
func (directory *Directory) RecordChange(change *Change, done func(*pb.Error)) {
	if change.Fence == nil {
		done(nil)
		return
	}
	directory.callService(&directorypb.ServiceRequest{Change: change}, callTimeout, func(response *directorypb.ServiceResponse) {
		done(response.Error)
	})
}

// acceptLocalChange succeeds if this process may execute change at once. The log orders the change against those
// of other processes, and localTokens against those that this one has accepted while the response was under way.
func (directory *Directory) acceptLocalChange(change *Change, done func(*pb.Error)) {
	if change.Fence == nil {
		done(nil)
		return
	}
	directory.callService(&directorypb.ServiceRequest{Change: change}, callTimeout, func(response *directorypb.ServiceResponse) {
		switch tokens, token := directory.changes.localTokens, change.Fence.Token; {
		case response.Error != nil:
			done(response.Error)
		case response.IsSuperseded || tokens[change.Object] > token:
			done(service.NewSupersededError(change.Object))
		default:
			tokens[change.Object] = token
			done(nil)
		}
	})
}

// SyncRecords calls done once the node has every record that was written before the call. Unlike Sync, it
// needs a quorum of the directory shard, so a deposed leader cannot answer it.
func (directory *Directory) SyncRecords(done func(*pb.Error)) {
	directory.syncRecords(callTimeout, done)
}

func (directory *Directory) syncRecords(timeout time.Duration, done func(*pb.Error)) {
	directory.callService(&directorypb.ServiceRequest{ReadSequence: true}, timeout, func(response *directorypb.ServiceResponse) {
		directory.waitForSequence(response.Sequence, response.Error, done)
	})
}

// waitForSequence calls done with failure if that is set, and otherwise once the node has the records up to sequence.
func (directory *Directory) waitForSequence(sequence uint64, failure *pb.Error, done func(*pb.Error)) {
	directory.waitForFeed(false, func() bool { return directory.hasSequence(sequence) }, failure, done)
}

// waitForSettings is waitForSequence for the settings alone, which do not wait for the other records.
func (directory *Directory) waitForSettings(sequence uint64, failure *pb.Error, done func(*pb.Error)) {
	directory.waitForFeed(true, func() bool { return directory.feed.hasSettings(sequence) }, failure, done)
}

func (directory *Directory) waitForFeed(isForSettings bool, isComplete func() bool, failure *pb.Error, done func(*pb.Error)) {
	if failure != nil || isComplete() {
		done(failure)
		return
	}
	directory.reporter.addWaiter(syncWaiter{isForSettings: isForSettings, done: func(failure *pb.Error) {
		if failure == nil && !isComplete() {
			failure = newUnavailableError("the directory's leader changed while its records were read")
		}
		done(failure)
	}})
}
