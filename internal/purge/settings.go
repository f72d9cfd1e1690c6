package purge

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// The defaults and limits of the settings.
const (
	DefaultMaxBytes         = 10 << 30
	DefaultMaxShardCount    = 64
	DefaultReceiptRetention = 30 * 24 * time.Hour
	MaxReceiptRetention     = 100 * 365 * 24 * time.Hour
	MaxHoldDuration         = 7 * 24 * time.Hour

	maxHoldIDBytes = 128
	settingName    = "purge"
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
	service.applyHolds()
}

// applyHolds passes the oldest active hold to the store, now and whenever one expires.
func (service *Service) applyHolds() {
	if service.holdTimer != nil {
		service.holdTimer.Cancel()
	}
	var oldest hlc.Timestamp
	// Expiration is in wall time, which can jump, so it is checked at least once a minute.
	delay, now := time.Minute, service.options.Clock.GetPhysicalTime()
	for _, hold := range service.GetSettings().Holds {
		oldest = min(cmp.Or(oldest, hlc.MaxTimestamp), hlc.Timestamp(hold.Timestamp))
		delay = min(delay, time.Duration(hlc.Timestamp(hold.ExpirationTimestamp)-now))
	}
	service.options.Store.SetGCHold(oldest)
	if oldest != 0 {
		service.holdTimer = service.options.Loop.Schedule(delay, service.applyHolds)
	}
}

func (service *Service) listActiveHolds(holds []*pb.GCHold) []*pb.GCHold {
	now := uint64(service.options.Clock.GetPhysicalTime())
	return slices.DeleteFunc(slices.Clone(holds), func(hold *pb.GCHold) bool { return hold.ExpirationTimestamp <= now })
}

// GetSettings returns the node's copy of the settings, without expired holds.
func (service *Service) GetSettings() *pb.PurgeSettings {
	settings := service.settings
	return &pb.PurgeSettings{
		MaxBytes: settings.MaxBytes, MaxShardCount: settings.MaxShardCount, ReceiptRetentionSeconds: settings.ReceiptRetentionSeconds,
		Holds: service.listActiveHolds(settings.Holds),
	}
}

// ChangeSettings changes the cluster's settings on behalf of principal.
func (service *Service) ChangeSettings(change *pb.ChangePurgeSettingsRequest, principal string, done func(*pb.PurgeSettings, *pb.Error)) {
	if failure := validateChange(change); failure != nil {
		done(nil, failure)
		return
	}
	expiration := service.options.Clock.GetPhysicalTime().Add(time.Duration(change.HoldSeconds) * time.Second)
	update := func(old []byte) ([]byte, *pb.Error) {
		settings := new(pb.PurgeSettings)
		if err := settings.UnmarshalVT(old); err != nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode the purge settings: %v", err)
		}
		settings.MaxBytes = cmp.Or(change.MaxBytes, settings.MaxBytes)
		settings.MaxShardCount = cmp.Or(change.MaxShardCount, settings.MaxShardCount)
		settings.ReceiptRetentionSeconds = cmp.Or(change.ReceiptRetentionSeconds, settings.ReceiptRetentionSeconds)
		settings.Holds = slices.DeleteFunc(service.listActiveHolds(settings.Holds), func(hold *pb.GCHold) bool { return hold.Id == change.HoldId })
		if change.HoldSeconds > 0 {
			settings.Holds = append(settings.Holds, &pb.GCHold{
				Id: change.HoldId, Timestamp: change.HoldTimestamp, ExpirationTimestamp: uint64(expiration), Principal: principal,
			})
		}
		return mustMarshal(settings), nil
	}
	service.options.Directory.UpdateSetting(settingName, update, func(failure *pb.Error) { done(service.GetSettings(), failure) })
}

func validateChange(change *pb.ChangePurgeSettingsRequest) *pb.Error {
	switch {
	case change.ReceiptRetentionSeconds > uint64(MaxReceiptRetention/time.Second):
		return newInvalidError("receipt_retention_seconds is %d, above the limit of %d", change.ReceiptRetentionSeconds, MaxReceiptRetention/time.Second)
	case change.HoldSeconds > uint32(MaxHoldDuration/time.Second):
		return newInvalidError("hold_seconds is %d, above the limit of %d", change.HoldSeconds, MaxHoldDuration/time.Second)
	case len(change.HoldId) > maxHoldIDBytes, change.HoldId == "" && change.HoldSeconds > 0:
		return newInvalidError("hold_id has %d bytes, expected 1 to %d", len(change.HoldId), maxHoldIDBytes)
	case change.HoldSeconds > 0 && hlc.Timestamp(change.HoldTimestamp) < hlc.MinValidTimestamp:
		return newInvalidError("hold_timestamp is %d, below the limit of %d (2020-01-01); timestamps are Unix nanoseconds", change.HoldTimestamp, hlc.MinValidTimestamp)
	}
	return nil
}
