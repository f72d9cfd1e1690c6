//go:build clones

package table

import (
	"bytes"
	"fmt"
)

// A clone is a symbolic link to a template table, whose keys are translated to other tenants of the workload as its blocks
// are decoded. Only measurements use clones. See journal/cloned-nodes.md.
const (
	firstCloneNumber      Number = 1 << 40
	maxTemplateTableCount        = 1000
	// TemplateTenantCount is the number of tenants whose keys start with templatePrefix.
	TemplateTenantCount = 10
)

var templatePrefix = MakeClonePrefix(0)

// MakeClonePrefix returns the start of all keys of the tenants from groupIndex*TemplateTenantCount on.
func MakeClonePrefix(groupIndex int) []byte { return fmt.Appendf(nil, "\x02load-%05d", groupIndex) }

// MakeCloneNumber returns the number of a template's table for the tenants of MakeClonePrefix.
func MakeCloneNumber(groupIndex, tableIndex int) Number {
	return firstCloneNumber + Number(groupIndex*maxTemplateTableCount+tableIndex)
}

// IsClone reports whether MakeCloneNumber has made the number.
func (number Number) IsClone() bool { return number >= firstCloneNumber }

func (table *Table) translateBlock(decoded *block, isIndex bool) {
	if !table.Number.IsClone() {
		return
	}
	prefix := MakeClonePrefix(int(table.Number-firstCloneNumber) / maxTemplateTableCount)
	for index := range decoded.getCount() {
		if key := decoded.getKey(index); bytes.HasPrefix(key, templatePrefix) {
			copy(key, prefix)
		}
		if isIndex {
			copy(table.getFirstKey(decoded, index), prefix)
		}
	}
}

// getFilterKey returns the form of key that the table's filters hold.
func (table *Table) getFilterKey(key []byte) []byte {
	if table.Number.IsClone() {
		key = bytes.Clone(key)
		copy(key, templatePrefix)
	}
	return key
}
