//go:build !clones

package table

// IsClone is false without the build tag clones.
func (Number) IsClone() bool { return false }

func (*Table) translateBlock(*block, bool) {}

func (*Table) getFilterKey(key []byte) []byte { return key }
