package clockhistory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// EnsureStored writes the node's copy if the cluster has no stored history. Without one, a restart of all nodes would
// trust the wall clocks.
func (tracker *Tracker) EnsureStored(done func(*pb.Error)) {
	directory := tracker.options.Directory
	if len(directory.GetSetting(settingName)) > 0 {
		done(nil)
		return
	}
	directory.UpdateSetting(settingName, func(old []byte) ([]byte, *pb.Error) {
		if len(old) > 0 {
			return old, nil
		}
		if tracker.sampleClock(); len(tracker.estimator.local) == 0 {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has not compared its clock with its peers' yet")
		}
		return tracker.estimator.newSetting(old, tracker.options.Loop.GetMonotonicTime()), nil
	}, done)
}
