package clockhistory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// EnsureStored writes the node's copy if the cluster has no stored history. Without one, a restart of all nodes would
// trust the wall clocks. It succeeds without a write below version.ClockHistory.
func (tracker *Tracker) EnsureStored(done func(*pb.Error)) {
	directory := tracker.options.Directory
	if !version.ClockHistory.IsEnabled(directory.GetClusterVersion()) || len(directory.GetSetting(settingName)) > 0 {
		done(nil)
		return
	}
	directory.UpdateSetting(settingName, func(old []byte) ([]byte, *pb.Error) {
		if len(old) > 0 {
			return old, nil
		}
		if tracker.sampleClock(); len(tracker.history) == 0 {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node has not compared its clock with its peers' yet")
		}
		return shardpb.MustMarshal(encodeHistory(tracker.history, tracker.getElapsedTime())), nil
	}, done)
}
