package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSealsConstrainPutsAndRefusals(t *testing.T) {
	puts := []Mutation{{Key: "a", Value: 1}}
	makePut := func(startTime time.Duration, commit uint64) Write {
		return Write{StartTime: startTime, EndTime: 40, Mutations: puts, Outcome: OutcomeAcknowledged, Commit: commit}
	}
	makeRemoval := func(startTime time.Duration, isAcknowledged bool) SealChange {
		return SealChange{StartTime: startTime, EndTime: startTime + 1, IsRemoval: true, IsAcknowledged: isAcknowledged}
	}
	fencedRemoval := makeRemoval(1, false)
	fencedRemoval.HasFence = true
	namedRemoval := makeRemoval(21, true)
	namedRemoval.Name = "temporary"
	namedSeal := SealChange{StartTime: 10, EndTime: 20, IsAcknowledged: true, Timestamp: 100, Name: "temporary"}
	abandonedSeal := SealChange{StartTime: 10, EndTime: 20}
	fencedSeal := SealChange{StartTime: 10, EndTime: 20, HasFence: true}
	seal := SealChange{StartTime: 10, EndTime: 20, IsAcknowledged: true, Timestamp: 100}
	purge := Write{StartTime: 10, EndTime: 20, RangeDeletes: everyKey, SealsSpans: true,
		Outcome: OutcomeAcknowledged, Cutoff: 100, Commit: 110}
	refused := Write{StartTime: 30, EndTime: 40, Mutations: puts, Outcome: OutcomeNotApplied, IsRefusedBySeal: true}
	read := Read{StartTime: 50, EndTime: 60, Timestamp: 200, Rows: []Row{{Key: "a", Value: 1, Timestamp: 105}}}
	for name, test := range map[string]struct {
		writes  []Write
		changes []SealChange
		reads   []Read
		isValid bool
	}{
		"put before the seal":         {writes: []Write{makePut(5, 100)}, changes: []SealChange{seal}, isValid: true},
		"prepared put commits later":  {writes: []Write{makePut(5, 101)}, changes: []SealChange{seal}},
		"put sent later":              {writes: []Write{makePut(30, 99)}, changes: []SealChange{seal}},
		"put above the cutoff":        {writes: []Write{purge, makePut(5, 105)}},
		"unanswered put is read":      {writes: []Write{purge, {StartTime: 5, EndTime: 6, Mutations: puts}}, reads: []Read{read}},
		"removal during the purge":    {writes: []Write{purge, makePut(5, 105)}, changes: []SealChange{makeRemoval(12, true)}, isValid: true},
		"removal before the purge":    {writes: []Write{purge, makePut(5, 105)}, changes: []SealChange{makeRemoval(1, true)}},
		"unanswered removal":          {writes: []Write{purge, makePut(5, 105)}, changes: []SealChange{makeRemoval(1, false)}, isValid: true},
		"unanswered fenced removal":   {writes: []Write{purge, makePut(5, 105)}, changes: []SealChange{fencedRemoval}},
		"late unfenced seal":          {writes: []Write{refused}, changes: []SealChange{abandonedSeal, makeRemoval(21, true)}, isValid: true},
		"late fenced seal":            {writes: []Write{refused}, changes: []SealChange{fencedSeal, makeRemoval(21, true)}},
		"removal after the put":       {writes: []Write{purge, makePut(5, 105)}, changes: []SealChange{makeRemoval(41, true)}},
		"put after the named removal": {writes: []Write{makePut(30, 105)}, changes: []SealChange{namedSeal, namedRemoval}, isValid: true},
		"refusal after that removal":  {writes: []Write{refused}, changes: []SealChange{namedSeal, namedRemoval}},
		"put under another seal":      {writes: []Write{makePut(30, 105)}, changes: []SealChange{seal, namedSeal, namedRemoval}},
		"refusal under another seal":  {writes: []Write{refused}, changes: []SealChange{seal, namedSeal, namedRemoval}, isValid: true},
		"refusal under a seal":        {writes: []Write{purge, refused}, isValid: true},
		"refusal without a seal":      {writes: []Write{refused}},
		"refusal after the removal":   {writes: []Write{refused}, changes: []SealChange{seal, makeRemoval(21, true)}},
	} {
		violations := Check(History{Writes: test.writes, Reads: test.reads, SealChanges: test.changes}).Violations
		if test.isValid {
			require.Empty(t, violations, name)
		} else {
			require.Len(t, violations, 1, name)
			require.Equal(t, KindSeal, violations[0].Kind, name)
		}
	}
}
