package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const historyKeys = "abcde"

// listHistory derives the result of query from a get of each key at each timestamp.
func (reference *referenceMap) listHistory(query HistoryQuery) (versions []HistoricalVersion) {
	for _, key := range []byte(historyKeys) {
		var newer *table.Entry
		for timestamp := query.ReadTimestamp; timestamp >= query.Start && query.Span.ContainsKey([]byte{key}); timestamp-- {
			visible := reference.getVisibleVersion(string(key), timestamp)
			if visible != nil && visible != newer {
				version := HistoricalVersion{Key: visible.Key, Value: visible.Value, Timestamp: visible.GetOrigin()}
				if visible.IsLoaded() && visible.Timestamp > query.Start {
					version.LoadedTimestamp = visible.Timestamp
				}
				if newer != nil && !reference.isHidden(visible, timestamp+1) {
					version.OverwrittenTimestamp = timestamp + 1
				} else if timestamp < query.ReadTimestamp {
					version.DeletedTimestamp = timestamp + 1
				}
				versions = append(versions, version)
			}
			newer = visible
		}
	}
	return versions
}

func TestHistoryEqualsTheReadsAtEveryTimestamp(t *testing.T) {
	continuedKeyCount := 0
	for seed := range uint64(80) {
		shard, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		reference, threshold := referenceMap{versions: map[string][]table.Entry{}}, hlc.Timestamp(1)
		drawTimestamp := func(low, high hlc.Timestamp) hlc.Timestamp { return low + hlc.Timestamp(random.IntN(int(high-low)+1)) }
		for now := hlc.Timestamp(2); now < 100; now++ {
			key := string(historyKeys[random.IntN(len(historyKeys))])
			switch random.IntN(12) {
			case 0, 1:
				reference.tombstones = append(reference.tombstones, makeTombstone(key, string(key[0]+2), drawTimestamp(1, now-1), now))
				shard.AddTombstones(reference.tombstones[len(reference.tombstones)-1:])
			case 2:
				threshold = drawTimestamp(threshold, (threshold+now)/2)
				if shard.publishCheckpoint(threshold); random.IntN(2) == 0 && len(shard.peekView().tables) > 0 {
					shard.compactTables()
				}
			default:
				if seed >= 40 && random.IntN(3) == 0 {
					loaded := table.Entry{Key: []byte(key), Value: fmt.Append(nil, now), Timestamp: now, LoadedOrigin: drawTimestamp(1, now)}
					if live := reference.getVisibleVersion(key, now); live == nil || live.GetOrigin() < loaded.LoadedOrigin {
						shard.PutLoaded(loaded.Key, loaded.Value, loaded.LoadedOrigin, now)
						reference.versions[key] = append(reference.versions[key], loaded)
						break
					}
				}
				for _, sequence := range random.Perm(1 + random.IntN(2)) { // Two versions tie.
					entry := table.Entry{Key: []byte(key), Timestamp: now, ID: tombstone.RequestID{Sequence: uint64(sequence)}}
					if entry.IsDelete = random.IntN(5) == 0; entry.IsDelete {
						shard.Delete(entry.Key, now, entry.ID)
					} else {
						entry.Value = fmt.Append(nil, now, sequence)
						shard.Put(entry.Key, entry.Value, now, entry.ID)
					}
					reference.versions[key] = append(reference.versions[key], entry)
				}
			}
			query := &HistoryQuery{Start: drawTimestamp(threshold, now), MaxBytes: 1 + random.IntN(10*historyEntryBytes)}
			if query.ReadTimestamp = drawTimestamp(query.Start, now); random.IntN(2) == 0 {
				query.Span = makeSpan("b", "d\x00")
			}
			expected, view := reference.listHistory(*query), shard.AcquireView()
			reference.requireChanges(t, view, ChangeWindow{query.Span, query.Start, query.ReadTimestamp}, query.MaxBytes)
			var actual []HistoricalVersion
			for query != nil {
				versions, remaining, err := view.ScanHistory(*query)
				require.NoError(t, err)
				if query.OlderThan != 0 && len(versions) > 0 {
					continuedKeyCount++
				}
				actual, query = append(actual, versions...), remaining
			}
			view.Release()
			require.Equal(t, expected, actual, "seed %d at %d", seed, now)
		}
	}
	require.Greater(t, continuedKeyCount, 100)
}
