package tuple

import (
	"fmt"
	"math"
	"slices"
)

// commitTimestamp is the type of CommitTimestamp.
type commitTimestamp struct{}

// CommitTimestamp is the element of PackStamped that a write replaces by its commit timestamp, an integer.
var CommitTimestamp commitTimestamp

// PackStamped is Pack for elements that include CommitTimestamp once. It also returns the offset of its placeholder.
func PackStamped(elements ...any) (key []byte, offset int, _ error) {
	index := slices.IndexFunc(elements, func(element any) bool {
		_, isPlaceholder := element.(commitTimestamp)
		return isPlaceholder
	})
	if index < 0 {
		return nil, 0, fmt.Errorf("none of the %d tuple elements is CommitTimestamp", len(elements))
	}
	key, err := Pack(elements[:index]...)
	if err != nil {
		return nil, 0, err
	}
	key, offset = AppendCommitTimestamp(key)
	key, err = appendElements(key, elements[index+1:], 0)
	return key, offset, err
}

// AppendCommitTimestamp appends CommitTimestamp to an encoded tuple, and also returns the offset of its placeholder.
func AppendCommitTimestamp(key []byte) (_ []byte, offset int) {
	return AppendUint(key, math.MaxUint64), len(key) + 1
}
