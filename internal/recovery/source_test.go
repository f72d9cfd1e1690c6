package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

// A lost quorum has committed entry 11 of term 6 in term 8. The log of term 7 is newer, but contradicts that entry.
func TestNewestLogIsNotSelectedIfItLacksACommittedEntry(t *testing.T) {
	makeLog := func(term, commitIndex, lastIndex uint64) *Log {
		return &Log{TermStarts: []*recoverypb.Position{initialEntry, {Term: term, Index: 11}}, CommitIndex: commitIndex, LastIndex: lastIndex}
	}
	committed, longer, overwritten := makeLog(6, 11, 11), makeLog(6, 10, 12), makeLog(7, 10, 11)
	require.Same(t, longer, selectNewestLog([]*Log{overwritten, committed, longer}))
}
