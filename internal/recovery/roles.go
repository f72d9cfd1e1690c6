package recovery

import (
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// selectRoles returns the newest copy of the roles in reports, unless the directory's log is known to have it. A node's copy is
// never ahead of its own log, unless it has lost data.
func selectRoles(reports []*Report) *recoverypb.SettingCopy {
	newest := slices.MaxFunc(reports, func(left, right *Report) int { return cmp.Compare(left.Roles.GetSequence(), right.Roles.GetSequence()) }).Roles
	if slices.ContainsFunc(reports, func(report *Report) bool {
		return report.HasLostData || report.Roles.GetSequence() < newest.GetSequence()
	}) {
		return newest
	}
	return nil
}

// FindNewestRoles returns the newest copy of the roles that a plan has, or nil.
func (history History) FindNewestRoles() (newest *recoverypb.SettingCopy) {
	for _, plan := range history {
		if plan.Roles.GetSequence() > newest.GetSequence() {
			newest = plan.Roles
		}
	}
	return newest
}
