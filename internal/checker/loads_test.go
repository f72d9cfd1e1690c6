package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadScript builds a sequential history of the key "k".
type loadScript struct {
	History
	now time.Duration
}

func (script *loadScript) takeInterval() (startTime, endTime time.Duration) {
	script.now += 10
	return script.now, script.now + 1
}

func (script *loadScript) addWrite(commit uint64, write Write) {
	write.StartTime, write.EndTime = script.takeInterval()
	if commit != 0 {
		write.Outcome, write.Commit = OutcomeAcknowledged, commit
	}
	script.Writes = append(script.Writes, write)
}

func (script *loadScript) putRow(commit uint64, value ValueHash) {
	script.addWrite(commit, Write{Mutations: []Mutation{{Key: "k", Value: value}}})
}

func (script *loadScript) deleteRow(commit uint64) {
	script.addWrite(commit, Write{Mutations: []Mutation{{Key: "k", IsDelete: true}}})
}

func (script *loadScript) purgeRow(commit, cutoff uint64) {
	script.addWrite(commit, Write{RangeDeletes: []Span{NewKeySpan("k")}, Cutoff: cutoff})
}

// loadRow adds a load of loadedRow as of 20, which commits at 50 unless its result is unknown.
func (script *loadScript) loadRow(result LoadResult, load Load) {
	load.StartTime, load.EndTime = script.takeInterval()
	load.AsOf, load.Rows = 20, []LoadRow{{"k", loadedRow[0].Value, loadedRow[0].Timestamp, result}}
	if result != LoadUnknown {
		load.Timestamp = 50
	}
	script.Loads = append(script.Loads, load)
}

func (script *loadScript) readRows(timestamp uint64, rows []Row) {
	read := Read{Timestamp: timestamp, Rows: rows}
	read.StartTime, read.EndTime = script.takeInterval()
	script.Reads = append(script.Reads, read)
}

var loadedRow = []Row{{Key: "k", Value: 7, Timestamp: 10}}

func TestLoadHistories(t *testing.T) {
	for name, test := range map[string]struct {
		run func(*loadScript)
		// A final read at 100 must return expected. Returning incorrect is a violation of kind.
		expected, incorrect []Row
		kind                ViolationKind
	}{
		"a row is stored": {func(script *loadScript) { script.loadRow(LoadStored, Load{}) }, loadedRow, nil, KindLostRow},
		"a row keeps its origin": {
			func(script *loadScript) { script.loadRow(LoadStored, Load{}) }, loadedRow, []Row{{"k", 7, 50}}, KindUnexpectedRow,
		},
		"a later purge compares the origin": {func(script *loadScript) {
			script.loadRow(LoadStored, Load{})
			script.purgeRow(60, 10)
		}, nil, loadedRow, KindResurrectedRow},
		"a purge after the as-of time applies": {func(script *loadScript) {
			script.purgeRow(21, 10)
			script.loadRow(LoadPurged, Load{})
		}, nil, loadedRow, KindResurrectedRow},
		"earlier deletions and lower cutoffs do not apply": {func(script *loadScript) {
			script.deleteRow(19)
			script.purgeRow(20, 19)
			script.purgeRow(30, 9)
			script.loadRow(LoadPurged, Load{})
		}, loadedRow, nil, KindLostRow},
		"an undo exempts its purge": {func(script *loadScript) {
			script.putRow(10, 7)
			script.purgeRow(21, 20)
			script.loadRow(LoadStored, Load{UndoneCommits: []uint64{21}})
		}, loadedRow, nil, KindLostRow},
		"an undo exempts no other deletion": {func(script *loadScript) {
			script.purgeRow(21, 20)
			script.deleteRow(22)
			script.loadRow(LoadDeleted, Load{UndoneCommits: []uint64{21}})
		}, nil, loadedRow, KindResurrectedRow},
		"a higher origin replaces a put": {func(script *loadScript) {
			script.putRow(9, 3)
			script.loadRow(LoadSuperseded, Load{})
		}, loadedRow, []Row{{"k", 3, 9}}, KindLostRow},
		"a later put survives": {func(script *loadScript) {
			script.putRow(30, 3)
			script.loadRow(LoadStored, Load{})
		}, []Row{{"k", 3, 30}}, loadedRow, KindLostRow},
		"a tie keeps the stored row": {func(script *loadScript) {
			script.putRow(10, 3)
			script.loadRow(LoadSuperseded, Load{})
		}, []Row{{"k", 3, 10}}, loadedRow, KindLostRow},
		"a plain file fills only absent keys": {func(script *loadScript) {
			script.putRow(9, 3)
			script.loadRow(LoadSuperseded, Load{FillsAbsentKeys: true})
		}, []Row{{"k", 3, 9}}, loadedRow, KindLostRow},
		"a row of unknown outcome stays once it was read": {func(script *loadScript) {
			script.loadRow(LoadUnknown, Load{})
			script.readRows(40, nil)
			script.readRows(60, loadedRow)
		}, loadedRow, nil, KindLostRow},
		"a served read stays": {func(script *loadScript) {
			script.readRows(100, nil)
			script.loadRow(LoadUnknown, Load{})
		}, nil, loadedRow, KindUnexpectedRow},
		"only an earlier delete can be lost": {func(script *loadScript) {
			script.deleteRow(30)
			script.loadRow(LoadStored, Load{AllowsLostDeletes: true})
			script.readRows(55, loadedRow)
			script.deleteRow(60)
		}, nil, loadedRow, KindResurrectedRow},
		"reads agree about a delete of unknown outcome": {func(script *loadScript) {
			script.deleteRow(0)
			script.loadRow(LoadDeleted, Load{})
			script.readRows(100, nil)
		}, nil, loadedRow, KindUnexpectedRow},
	} {
		t.Run(name, func(t *testing.T) {
			checkRows := func(rows []Row) []Violation {
				var script loadScript
				test.run(&script)
				script.readRows(100, rows)
				return Check(script.History).Violations
			}
			require.Empty(t, checkRows(test.expected))
			violations := checkRows(test.incorrect)
			require.Len(t, violations, 1)
			require.Equal(t, test.kind, violations[0].Kind)
		})
	}
}

func TestSealedRowNeedsASeal(t *testing.T) {
	var script loadScript
	script.loadRow(LoadSealed, Load{})
	require.Equal(t, KindSeal, Check(script.History).Violations[0].Kind)
}
