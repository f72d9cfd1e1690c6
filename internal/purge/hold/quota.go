package hold

import (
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
)

// checkHoldQuota decides whether policy may keep the hold that owner has just added. A tenant's holds take at most
// as much as remains free, so the tenant with the most is refused first.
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
	if isExpiring && expiringBytes > maxExpiringHoldBytes {
		return pb.NewError(code, "the expiring holds have more than %d bytes; release some, or let them expire", maxExpiringHoldBytes)
	}
	quotaBytes := max(maxTenantPolicyBytes-policyBytes, 0)
	if owner.IsReader {
		quotaBytes /= readerQuotaDivisor
	}
	if owner.HasQuota && ownedBytes > quotaBytes {
		return pb.NewError(code, "the holds of user %q would have %d bytes, above its quota of %d; release some, or ask an administrator",
			owner.Principal, ownedBytes, quotaBytes)
	}
	return nil
}
