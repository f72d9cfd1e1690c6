package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSessionReadMustHaveWhatItsSessionHasReceived(t *testing.T) {
	key, row := NewKeySpan("a"), Row{Key: "a", Value: 1, Timestamp: 10}
	for name, addResult := range map[string]func(*History, SessionID){
		"purge": func(history *History, id SessionID) { history.Writes[1].SessionID = id },
		"read": func(history *History, id SessionID) {
			history.Reads = append(history.Reads, Read{StartTime: 5, EndTime: 6, Span: Span{}, Timestamp: 20, SessionID: id})
		},
		"receipt": func(history *History, id SessionID) {
			history.SessionResults = []SessionResult{{SessionID: id, Time: 6, Span: key, Timestamp: 20}}
		},
		"failed precondition": func(history *History, id SessionID) {
			history.Writes = append(history.Writes, Write{
				StartTime: 5, EndTime: 6, Outcome: OutcomeNotApplied, HasFailedPrecondition: true, Precondition: &Precondition{"a", 10}, SessionID: id,
			})
		},
		"later put": func(history *History, id SessionID) {
			history.Writes = append(history.Writes, Write{
				StartTime: 5, EndTime: 6, Mutations: []Mutation{{Key: "a", Value: 2}}, Outcome: OutcomeAcknowledged, Commit: 30, SessionID: id,
			})
		},
	} {
		listKinds := func(receiver SessionID, read Read) (kinds []ViolationKind) {
			read.EndTime, read.Span, read.SessionID, read.IsSessionRead = 9, key, 1, true
			history := History{Reads: []Read{read}, Writes: []Write{
				{StartTime: 1, EndTime: 2, Mutations: []Mutation{{Key: "a", Value: 1}}, Outcome: OutcomeAcknowledged, Commit: 10},
				{StartTime: 3, EndTime: 4, RangeDeletes: []Span{key}, Cutoff: 15, Outcome: OutcomeAcknowledged, Commit: 20},
			}}
			addResult(&history, receiver)
			for _, violation := range Check(history).Violations {
				kinds = append(kinds, violation.Kind)
			}
			return kinds
		}
		stale := Read{StartTime: 7, Timestamp: 19, Rows: []Row{row}}
		assert.Equal(t, []ViolationKind{KindStaleSessionRead}, listKinds(1, stale), name)
		assert.Empty(t, listKinds(2, stale), "%s of another session", name)
		stale.StartTime = 4
		assert.Empty(t, listKinds(1, stale), "concurrent %s", name)
	}
}
