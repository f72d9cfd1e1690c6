package lsm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// changeLog lists the versions, and the tombstones, of each key of historyKeys.
type changeLog struct{ versions, tombstones map[byte][]string }

func newChangeLog() changeLog { return changeLog{map[byte][]string{}, map[byte][]string{}} }

func (log changeLog) VisitVersion(entry *table.Entry) {
	key := entry.Key[0]
	log.versions[key] = append(log.versions[key], fmt.Sprint(entry.Timestamp, entry.GetOrigin(), entry.IsDelete, string(entry.Value)))
}

func (log changeLog) VisitTombstone(part tombstone.Tombstone) {
	for _, key := range []byte(historyKeys) {
		if part.Span.ContainsKey([]byte{key}) {
			log.tombstones[key] = append(log.tombstones[key], fmt.Sprint(part.Commit, part.Cutoff))
		}
	}
}

type changeReader interface {
	ReadChanges(ChangeWindow, int, ChangeVisitor) (ChangeWindow, error)
}

// readPages reads window, and then the two parts of it that a page can leave.
func (log changeLog) readPages(t *testing.T, view changeReader, window ChangeWindow, maxBytes int) {
	if window.After >= window.Through {
		return
	}
	read, err := view.ReadChanges(window, maxBytes, log)
	require.NoError(t, err)
	require.True(t, !read.Span.IsEmpty() && read.Through > window.After, "the page %+v makes no progress", read)
	log.readPages(t, view, ChangeWindow{read.Span, read.Through, window.Through}, maxBytes)
	if !read.Span.Equal(window.Span) {
		log.readPages(t, view, ChangeWindow{keyspan.Span{Start: read.Span.End, End: window.Span.End}, window.After, window.Through}, maxBytes)
	}
}

func (reference *referenceMap) requireChanges(t *testing.T, view *View, window ChangeWindow, maxBytes int) {
	expected, actual := newChangeLog(), newChangeLog()
	for _, versions := range reference.versions {
		sorted := slices.SortedFunc(slices.Values(versions), func(left, right table.Entry) int { return left.CompareVersions(&right) })
		sorted = slices.CompactFunc(sorted, func(left, right table.Entry) bool { return left.Timestamp == right.Timestamp })
		for _, winner := range slices.Backward(sorted) {
			if window.Span.ContainsKey(winner.Key) && window.After < winner.Timestamp && winner.Timestamp <= window.Through {
				expected.VisitVersion(&winner)
			}
		}
	}
	for _, listed := range reference.tombstones {
		if listed.Span = listed.Span.Intersect(window.Span); window.After < listed.Commit && listed.Commit <= window.Through {
			expected.VisitTombstone(listed)
		}
	}
	actual.readPages(t, view, window, maxBytes)
	require.Equal(t, expected, actual, "window %+v", window)
	if recent := view.ListRecentChanges(window.After, math.MaxInt); recent != nil {
		actual = newChangeLog()
		actual.readPages(t, recent, window, maxBytes)
		require.Equal(t, expected, actual, "recent changes of window %+v", window)
	}
}

func TestListRecordsAfterFindsRecordsThatArrivedOutOfOrder(t *testing.T) {
	buffer, timestamps := new(writeBuffer), rand.New(rand.NewPCG(1, 2)).Perm(200)
	slices.Sort(timestamps[:150])
	for _, timestamp := range timestamps {
		buffer.addEntry(&table.Entry{Key: []byte("a"), Timestamp: hlc.Timestamp(1 + timestamp)})
	}
	for after := range len(timestamps) + 1 {
		expectedCount := len(timestamps) - after
		_, references, isComplete := buffer.listRecordsAfter(hlc.Timestamp(after), math.MaxInt)
		require.True(t, isComplete)
		require.Len(t, references, expectedCount)
	}
	_, _, isComplete := buffer.listRecordsAfter(1, 100)
	require.False(t, isComplete)
}
