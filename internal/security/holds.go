package security

// ListHoldTenants returns, in no order, the users who may create some hold and are no administrators.
func (policy *Policy) ListHoldTenants() (tenants []string) {
	for user, granted := range policy.users {
		if granted.level < LevelAdmin && len(granted.read)+len(granted.hold) > 0 {
			tenants = append(tenants, user)
		}
	}
	return tenants
}
