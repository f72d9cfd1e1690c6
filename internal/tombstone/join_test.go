package tombstone

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestJoinFragmentsJoinsOnlyAdjacentSpansOfOneCommit(t *testing.T) {
	makeFragment := func(start, end string, commit hlc.Timestamp) Tombstone {
		return Tombstone{Span: keyspan.Span{Start: []byte(start), End: []byte(end)}, Cutoff: 1, Commit: commit}
	}
	fragments := []Tombstone{
		makeFragment("b", "c", 2), makeFragment("f", "", 3), makeFragment("a", "b", 2), makeFragment("d", "e", 2), makeFragment("e", "f", 3),
	}
	expected := []Tombstone{makeFragment("a", "c", 2), makeFragment("d", "e", 2), makeFragment("e", "", 3)}
	assert.Equal(t, expected, JoinFragments(fragments))
}
