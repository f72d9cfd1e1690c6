package hold

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// maxExpiringHoldBytes keeps the rest of the setting for the holds that do not expire.
	maxExpiringHoldBytes = directory.MaxSettingBytes * 3 / 4
	// maxTenantPolicyBytes keeps the rest of the setting for administrators.
	maxTenantPolicyBytes = directory.MaxSettingBytes * 7 / 8
	// A reader's holds may take a smaller part of what remains free.
	readerQuotaDivisor = 4
	// maxTenantExpiringBytes keeps the rest of maxExpiringHoldBytes for backups and administrators.
	maxTenantExpiringBytes = maxExpiringHoldBytes - directory.MaxSettingBytes/16
	// The tenants share totalReserveBytes equally, and each has up to maxReserveBytes of it.
	totalReserveBytes, maxReserveBytes = directory.MaxSettingBytes / 4, 512
	// recordGrowthBytes bounds what computeMaxPolicyBytes adds to the size of a record.
	recordGrowthBytes = 32
)

// measureReserves returns what the tenants other than owner have left of their reserves, and whether the holds of owner fit into its own.
func measureReserves(policy *shardpb.GCPolicy, owner Owner) (unusedBytes int, isWithinReserve bool) {
	usedBytes := map[string]int{}
	for _, record := range policy.Holds {
		usedBytes[record.Hold.Principal] += record.SizeVT() + recordGrowthBytes
	}
	reserveBytes := min(maxReserveBytes, totalReserveBytes/max(len(owner.Tenants), 1))
	for _, tenant := range owner.Tenants {
		if tenant != owner.Principal {
			unusedBytes += max(reserveBytes-usedBytes[tenant], 0)
		}
	}
	return unusedBytes, usedBytes[owner.Principal] <= reserveBytes && slices.Contains(owner.Tenants, owner.Principal)
}

// checkHoldQuota decides whether policy may keep the hold that owner has just added. Beyond its reserve, a tenant's holds
// take at most as much as remains free beside the others' reserves, so the tenant with the most is refused first.
func checkHoldQuota(policy *shardpb.GCPolicy, owner Owner, isExpiring bool) *pb.Error {
	code := pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if isExpiring { // An export can wait for other exports.
		code = pb.ErrorCode_ERROR_CODE_OVERLOADED
	}
	ownedBytes, expiringBytes := 0, 0
	for _, record := range policy.Holds {
		if record.Hold.Principal == owner.Principal {
			ownedBytes += record.SizeVT()
		}
		if record.RemainingNanoseconds != 0 {
			expiringBytes += record.SizeVT()
		}
	}
	policyBytes := computeMaxPolicyBytes(policy)
	if policyBytes > directory.MaxSettingBytes {
		return pb.NewError(code, "%d holds need %d bytes, above the limit of %d; release some", len(policy.Holds), policyBytes, directory.MaxSettingBytes)
	}
	reservedBytes, isWithinReserve := measureReserves(policy, owner)
	maxExpiringBytes := maxExpiringHoldBytes
	if isWithinReserve {
		maxExpiringBytes = maxTenantExpiringBytes
	} else if owner.HasQuota {
		maxExpiringBytes = maxTenantExpiringBytes - min(totalReserveBytes, len(owner.Tenants)*maxReserveBytes)
	}
	if isExpiring && expiringBytes > maxExpiringBytes {
		return pb.NewError(code, "the expiring holds have more than %d bytes; release some, or let them expire", maxExpiringBytes)
	}
	if isWithinReserve && policyBytes <= maxTenantPolicyBytes {
		return nil
	}
	quotaBytes := max(maxTenantPolicyBytes-policyBytes-reservedBytes, 0)
	if owner.IsReader {
		quotaBytes /= readerQuotaDivisor
	}
	if owner.HasQuota && ownedBytes > quotaBytes {
		return pb.NewError(code, "the holds of user %q would have %d bytes, above its quota of %d; release some, or ask an administrator",
			owner.Principal, ownedBytes, quotaBytes)
	}
	return nil
}
