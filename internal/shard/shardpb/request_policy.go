package shardpb

import "cmp"

// IsAfter reports whether version is newer than other. Nil is the version of a setting that was never written.
func (version *SettingVersion) IsAfter(other *SettingVersion) bool {
	return cmp.Or(cmp.Compare(version.GetGeneration(), other.GetGeneration()), cmp.Compare(version.GetSequence(), other.GetSequence())) > 0
}

// SelectNewerVersion accepts nil for either version.
func SelectNewerVersion(first, second *SettingVersion) *SettingVersion {
	if second.IsAfter(first) {
		return second
	}
	return first
}

// Includes reports whether no part of other is newer than policy's. Either may be nil.
func (policy *RequestPolicy) Includes(other *RequestPolicy) bool {
	return !other.GetRolesVersion().IsAfter(policy.GetRolesVersion()) &&
		!other.GetLimits().GetVersion().IsAfter(policy.GetLimits().GetVersion())
}

// MergeRequestPolicies returns the newer of each part. It accepts nil for either policy, and modifies neither.
func MergeRequestPolicies(first, second *RequestPolicy) *RequestPolicy {
	if first.Includes(second) {
		return first
	}
	merged := &RequestPolicy{RolesVersion: first.GetRolesVersion(), RolesTimestamp: first.GetRolesTimestamp(), Limits: first.GetLimits()}
	if second.RolesVersion.IsAfter(merged.RolesVersion) {
		merged.RolesVersion, merged.RolesTimestamp = second.RolesVersion, second.RolesTimestamp
	}
	if second.Limits.GetVersion().IsAfter(merged.Limits.GetVersion()) {
		merged.Limits = second.Limits
	}
	return merged
}
