package directory

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// MaxSettingBytes is the largest value of a setting. Every node holds every setting.
const MaxSettingBytes = 256 << 10

// GetSetting returns the node's immutable copy of a setting, or nil if it is unset.
func (directory *Directory) GetSetting(name string) []byte {
	return directory.catalog.records.get(getSettingKey(name)).GetSetting().GetValue()
}

// WatchSetting calls watcher with the setting's value now, and after each change.
func (directory *Directory) WatchSetting(name string, watcher func(value []byte)) {
	directory.watchers[name] = append(directory.watchers[name], watcher)
	watcher(directory.GetSetting(name))
}

// SyncSetting calls done once the node has a value of the setting that was current after the call began.
// Sync alone does not ensure that, because a deposed leader may still answer reports.
func (directory *Directory) SyncSetting(name string, done func(*pb.Error)) {
	directory.callService(&directorypb.ServiceRequest{ReadSetting: name}, callTimeout, func(response *directorypb.ServiceResponse) {
		isCurrent := func() bool {
			return directory.catalog.records.get(getSettingKey(name)).GetSequence() >= response.Setting.GetSequence()
		}
		if response.Error != nil || isCurrent() {
			done(response.Error)
			return
		}
		directory.Sync(func(failure *pb.Error) {
			if failure == nil && !isCurrent() {
				failure = newUnavailableError("the directory's leader changed while setting %q was read", name)
			}
			done(failure)
		})
	})
}

// UpdateSetting atomically replaces a setting with the result of update; an empty result unsets
// it. update may run several times, also on its own earlier result, so it must be idempotent. On
// success this node has the new value, and the others have it within a report interval.
func (directory *Directory) UpdateSetting(name string, update func(old []byte) ([]byte, *pb.Error), done func(*pb.Error)) {
	call := directory.newLeaderCall(callTimeout)
	var attempt func()
	attempt = func() {
		directory.Sync(func(failure *pb.Error) {
			if failure != nil {
				done(failure)
				return
			}
			old := directory.catalog.records.get(getSettingKey(name))
			value, failure := update(old.GetSetting().GetValue())
			if failure != nil {
				if failure.Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || !call.scheduleRetry(failure, attempt) {
					done(failure)
				}
				return
			}
			request := &directorypb.SetSettingRequest{Setting: &directorypb.Setting{Name: name, Value: value}, ExpectedSequence: old.GetSequence()}
			directory.changeRecords(&directorypb.ServiceRequest{SetSetting: request}, func(failure *pb.Error) {
				if failure.GetCode() != pb.ErrorCode_ERROR_CODE_CONFLICT || !call.scheduleRetry(failure, attempt) {
					done(failure)
				}
			})
		})
	}
	attempt()
}

func (transaction *transaction) setSetting(request *directorypb.SetSettingRequest) *pb.Error {
	setting := request.Setting
	if len(setting.GetValue()) > MaxSettingBytes {
		return newInvalidError("setting %q has %d bytes, above the limit of %d", setting.Name, len(setting.Value), MaxSettingBytes)
	}
	old := transaction.get(getSettingKey(setting.GetName()))
	switch {
	case bytes.Equal(old.GetSetting().GetValue(), setting.GetValue()):
	case old.GetSequence() != request.ExpectedSequence:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "setting %q changed concurrently", setting.GetName())
	default:
		transaction.put(&directorypb.Record{Setting: setting})
	}
	return nil
}
