package purge

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/rpc"
)

// Purges continue while the directory is down, so each node checks them against its own copy of the limits.

// announcementTimeout bounds the wait for a node that does not answer.
const announcementTimeout = 3 * time.Second

// saveSettingsMethod succeeds once the node has stored the current settings durably.
var saveSettingsMethod = rpc.NewMethod[pb.GetPurgeSettingsRequest, pb.Response](97)

func (service *Service) getLimits() *purgepb.Limits {
	records := service.options.Directory
	return &purgepb.Limits{
		MaxBytes: service.settings.MaxBytes, MaxShardCount: service.settings.MaxShardCount,
		Epoch: uint64(records.GetEpoch()), Sequence: records.GetSettingSequence(settingName),
	}
}

// selectNewerLimits accepts nil for either copy.
func selectNewerLimits(first, second *purgepb.Limits) *purgepb.Limits {
	if first == nil || cmp.Or(cmp.Compare(second.GetEpoch(), first.Epoch), cmp.Compare(second.GetSequence(), first.Sequence)) > 0 {
		return second
	}
	return first
}

// announceSettings calls done once every node that answers has stored the current settings durably.
func (service *Service) announceSettings(done func()) {
	remainingCount := 1
	finishCall := func(*pb.Response, error) {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, node := range service.options.Directory.ListNodes() {
		if !directory.IsRemoved(node) {
			remainingCount++
			saveSettingsMethod.Call(service.options.Endpoint, identity.NodeID(node.Id), &pb.GetPurgeSettingsRequest{}, announcementTimeout, finishCall)
		}
	}
	finishCall(nil, nil)
}

func (service *Service) handleSaveSettings(_ identity.NodeID, _ *pb.GetPurgeSettingsRequest, respond func(*pb.Response)) {
	service.options.Directory.SaveSetting(settingName, func(failure *pb.Error) { respond(&pb.Response{Error: failure}) })
}
