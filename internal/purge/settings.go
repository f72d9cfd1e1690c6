package purge

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The defaults and limits of the settings.
const (
	DefaultMaxBytes         = 10 << 30
	DefaultMaxShardCount    = 64
	DefaultReceiptRetention = 30 * 24 * time.Hour
	MaxReceiptRetention     = 100 * 365 * 24 * time.Hour

	// SettingName is the directory's setting with the pb.PurgeSettings.
	SettingName = "purge"
)

func addDefaults(settings *pb.PurgeSettings) *pb.PurgeSettings {
	settings.MaxBytes = cmp.Or(settings.MaxBytes, DefaultMaxBytes)
	settings.MaxShardCount = cmp.Or(settings.MaxShardCount, DefaultMaxShardCount)
	settings.ReceiptRetentionSeconds = cmp.Or(settings.ReceiptRetentionSeconds, uint64(DefaultReceiptRetention/time.Second))
	return settings
}

func (service *Service) observeSettings(value []byte) {
	settings := new(pb.PurgeSettings)
	if err := settings.UnmarshalVT(value); err != nil {
		service.options.Logger.Error("the purge settings cannot be decoded, so the previous ones stay in effect", "error", err)
		return
	}
	service.settings = addDefaults(settings)
}

func (service *Service) getConfiguredLimits() *shardpb.PurgeLimits {
	version := service.options.Directory.GetSettingVersion(SettingName)
	if version.Sequence == 0 && !service.options.Directory.IsSynced() {
		version = nil // The defaults stand for a setting that the node may not have received, so any shard's limits are newer.
	}
	return &shardpb.PurgeLimits{Version: version, MaxBytes: service.settings.MaxBytes, MaxShardCount: service.settings.MaxShardCount}
}

// GetSettings returns the node's copy of the settings and the GC policy.
func (service *Service) GetSettings() *pb.PurgeSettings {
	stored, retention := service.settings, service.Holds.GetRetention()
	settings := &pb.PurgeSettings{
		MaxBytes: stored.MaxBytes, MaxShardCount: stored.MaxShardCount, ReceiptRetentionSeconds: stored.ReceiptRetentionSeconds,
		HistorySeconds: retention.History.Seconds(), ErasureDeadlineSeconds: retention.ErasureDeadline.Seconds(),
	}
	for _, hold := range service.Holds.ListHolds() {
		settings.Holds = append(settings.Holds,
			&pb.GCHold{Id: hold.Name, Timestamp: hold.Timestamp, ExpirationTimestamp: hold.ExpirationTimestamp, Principal: hold.Principal})
	}
	return settings
}

// ChangeSettings changes the cluster's settings on behalf of principal, who is an administrator.
func (service *Service) ChangeSettings(change *pb.ChangePurgeSettingsRequest, principal string, done func(*pb.PurgeSettings, *pb.Error)) {
	changeLimits := func(_ *pb.Hold, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			service.changeLimits(change, principal, done)
		}
	}
	request := &pb.CreateHoldRequest{
		Name: change.HoldId, Span: pb.NewSpan(keyspan.Span{}), Timestamp: change.HoldTimestamp, DurationSeconds: change.HoldSeconds, Fence: change.Fence,
	}
	switch failure := validateChange(change, request); {
	case failure != nil || change.HoldId == "":
		changeLimits(nil, failure)
	case change.HoldSeconds > 0:
		service.Holds.CreateHold(request, hold.Owner{Principal: principal}, changeLimits)
	default:
		service.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: change.HoldId, Fence: change.Fence}, principal, requireExpiration, changeLimits)
	}
}

// requireExpiration keeps the means to release an export's hold from releasing a legal hold.
func requireExpiration(hold *pb.Hold) *pb.Error {
	if hold.ExpirationTimestamp == 0 {
		return pb.NewInvalidError("the hold %q does not expire, so only 'tidemark hold release' or ReleaseHold ends it", hold.Name)
	}
	return nil
}

func (service *Service) changeLimits(change *pb.ChangePurgeSettingsRequest, principal string, done func(*pb.PurgeSettings, *pb.Error)) {
	update := func(old []byte) ([]byte, *pb.Error) {
		settings := new(pb.PurgeSettings)
		if err := settings.UnmarshalVT(old); err != nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode the purge settings: %v", err)
		}
		settings.MaxBytes = cmp.Or(change.MaxBytes, settings.MaxBytes)
		settings.MaxShardCount = cmp.Or(change.MaxShardCount, settings.MaxShardCount)
		settings.ReceiptRetentionSeconds = cmp.Or(change.ReceiptRetentionSeconds, settings.ReceiptRetentionSeconds)
		return shardpb.MustMarshal(settings), nil
	}
	var fenced *directory.Change
	if change.MaxBytes != 0 || change.MaxShardCount != 0 || change.ReceiptRetentionSeconds != 0 {
		fenced = &directory.Change{Fence: change.Fence, Object: "the purge configuration"}
	}
	finish := func(failure *pb.Error) {
		if settings := service.GetSettings(); failure != nil || change.MaxBytes == 0 && change.MaxShardCount == 0 {
			done(settings, failure)
		} else {
			service.Limits.LogLimits(func(failure *pb.Error) { done(settings, failure) })
		}
	}
	service.options.Directory.ChangeSetting(SettingName, principal, fenced, update, func(failure *pb.Error) {
		if failure != nil || change.ReceiptRetentionSeconds == 0 {
			finish(failure)
			return
		}
		service.Receipts.FenceExpiry(func(failure *pb.Error) {
			if failure != nil {
				failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
					"the retention is stored, but an expiry by the previous one may be in progress; repeat the call: %s", failure.Message)
			}
			finish(failure)
		})
	})
}

func validateChange(change *pb.ChangePurgeSettingsRequest, request *pb.CreateHoldRequest) *pb.Error {
	switch {
	case change.ReceiptRetentionSeconds > uint64(MaxReceiptRetention/time.Second):
		return pb.NewInvalidError("receipt_retention_seconds is %d, above the limit of %d", change.ReceiptRetentionSeconds, MaxReceiptRetention/time.Second)
	case change.HoldSeconds > 0 && change.HoldTimestamp == 0:
		return pb.NewInvalidError("hold_timestamp is 0, expected a timestamp in Unix nanoseconds")
	case change.HoldSeconds > 0:
		return hold.ValidateRequest(request)
	}
	return nil
}
