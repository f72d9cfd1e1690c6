package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/knownbug"
)

var (
	lostRow, partialWrite = []ViolationKind{KindLostRow}, []ViolationKind{KindPartialWrite}
	wrongPrecondition     = []ViolationKind{KindPrecondition}
	deleteA               = Mutation{Key: "a", IsDelete: true}
)

func (builder *historyBuilder) addGet(key string, timestamp uint64, rows ...Row) *historyBuilder {
	builder.addRead(timestamp, rows...).Reads[len(builder.Reads)-1].Span = NewKeySpan(key)
	return builder
}

func (builder *historyBuilder) addFailedPrecondition(key string, expectedTimestamp, foundTimestamp uint64) *historyBuilder {
	return builder.addWrite(Write{
		Mutations: []Mutation{{Key: "z", Value: 99}}, Precondition: &Precondition{key, expectedTimestamp},
		Outcome: OutcomeNotApplied, HasFailedPrecondition: true, FoundTimestamp: foundTimestamp,
	})
}

func TestDeleteExplainsNoReadThatEndedBeforeItWasSent(t *testing.T) {
	for _, deletion := range []Write{{Mutations: []Mutation{deleteA}}, {RangeDeletes: everyKey, HasDefaultCutoff: true}} {
		assert.Empty(t, newTwoRowHistory().addWrite(deletion).addGet("a", 20).listViolationKinds())
		assert.Equal(t, lostRow, newTwoRowHistory().addGet("a", 20).addWrite(deletion).listViolationKinds())

		build := func() *historyBuilder {
			return new(historyBuilder).addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 1}}})
		}
		assert.Empty(t, build().addWrite(deletion).addRead(20).addRead(15, rowA).listViolationKinds())
		assert.Equal(t, partialWrite, build().addRead(20).addWrite(deletion).addRead(15, rowA).listViolationKinds())
	}
}

func TestMissingRowKeepsOneOfSeveralExplanations(t *testing.T) {
	for _, deletion := range []Write{
		{Mutations: []Mutation{deleteA}}, {RangeDeletes: everyKey, Cutoff: 10}, {RangeDeletes: everyKey, HasDefaultCutoff: true},
	} {
		build := func() *historyBuilder {
			return newTwoRowHistory().addWrite(deletion).addWrite(deletion).addGet("a", 20)
		}
		assert.Empty(t, build().addGet("a", 19, rowA).listViolationKinds())
		assert.Equal(t, partialWrite, build().addGet("a", 30, rowA).listViolationKinds())
		assert.Equal(t, partialWrite, build().addGet("a", 15).addGet("a", 19, rowA).listViolationKinds())
	}
}

func TestLastExplanationMustApplyWholly(t *testing.T) {
	build := func() *historyBuilder {
		return newTwoRowHistory().
			addWrite(Write{Mutations: []Mutation{deleteA, {Key: "c", Value: 5}}}).
			addWrite(Write{Mutations: []Mutation{deleteA, {Key: "d", Value: 7}}}).addGet("a", 20).addGet("c", 20)
	}
	assert.Empty(t, build().addGet("d", 30, Row{"d", 7, 20}).listViolationKinds())
	assert.Equal(t, partialWrite, build().addGet("d", 30, Row{"d", 7, 21}).listViolationKinds())
	assert.Equal(t, partialWrite, build().addGet("d", 20).listViolationKinds())
}

func TestObservedWriteOfUnknownOutcomeMetItsPrecondition(t *testing.T) {
	check := func(expectedTimestamp uint64) []ViolationKind {
		write := Write{Mutations: []Mutation{{Key: "c", Value: 5}}, Precondition: &Precondition{"a", expectedTimestamp}}
		return newTwoRowHistory().addWrite(write).addGet("c", 30, Row{"c", 5, 20}).listViolationKinds()
	}
	assert.Empty(t, check(10))
	assert.Equal(t, wrongPrecondition, check(0))
}

func TestOnlyAPossiblePutMeetsAPrecondition(t *testing.T) {
	conditional := Write{Mutations: []Mutation{{Key: "c", Value: 5}}, Precondition: &Precondition{"a", 15}, Commit: 30}
	put := Write{Mutations: []Mutation{{Key: "a", Value: 7}}}
	assert.Empty(t, newTwoRowHistory().addWrite(put).addWrite(conditional).listViolationKinds())
	assert.Equal(t, wrongPrecondition, newTwoRowHistory().addWrite(put).addGet("a", 20, rowA).addWrite(conditional).listViolationKinds())
	assert.Equal(t, wrongPrecondition,
		newTwoRowHistory().addWrite(Write{Mutations: []Mutation{deleteA}}).addWrite(conditional).listViolationKinds())
}

func TestFailedPreconditionNamesAPossibleState(t *testing.T) {
	overwrite, purge := Write{Mutations: []Mutation{{Key: "a", Value: 5}}, Commit: 20}, Write{RangeDeletes: everyKey, Cutoff: 15, Commit: 30}
	for name, builder := range map[string]*historyBuilder{
		"present":           newTwoRowHistory().addFailedPrecondition("a", 0, 10),
		"never written":     newTwoRowHistory().addFailedPrecondition("c", 10, 0),
		"overwritten":       newTwoRowHistory().addWrite(overwrite).addFailedPrecondition("a", 10, 20),
		"purged":            newTwoRowHistory().addWrite(purge).addFailedPrecondition("a", 10, 0),
		"maybe overwritten": newTwoRowHistory().addWrite(Write{Mutations: overwrite.Mutations}).addFailedPrecondition("a", 10, 20),
		"maybe deleted":     newTwoRowHistory().addWrite(Write{Mutations: []Mutation{deleteA}}).addFailedPrecondition("a", 10, 0),
	} {
		assert.Empty(t, builder.listViolationKinds(), name)
	}
	for name, builder := range map[string]*historyBuilder{
		"precondition held": newTwoRowHistory().addFailedPrecondition("a", 10, 10),
		"unwritten version": newTwoRowHistory().addFailedPrecondition("a", 10, 20),
		"future version":    newTwoRowHistory().addFailedPrecondition("a", 10, 20).addWrite(overwrite),
		"outdated version":  newTwoRowHistory().addWrite(overwrite).addFailedPrecondition("a", 20, 10),
		"purged version":    newTwoRowHistory().addWrite(purge).addFailedPrecondition("a", 0, 10),
		"lost row":          newTwoRowHistory().addFailedPrecondition("a", 10, 0).addWrite(purge),
		"row above cutoff":  newTwoRowHistory().addWrite(overwrite).addWrite(purge).addFailedPrecondition("a", 20, 0),
	} {
		assert.Equal(t, wrongPrecondition, builder.listViolationKinds(), name)
	}
}

// Each history is illegal, and passes.
func TestKnownBugCheckerMissesViolations(t *testing.T) {
	conditionalDelete := Write{Mutations: []Mutation{deleteA}, Precondition: &Precondition{Key: "b"}}
	lateCutoff := new(historyBuilder).addWrite(Write{RangeDeletes: everyKey, HasDefaultCutoff: true, CutoffTime: 11})
	refused := newTwoRowHistory().addFailedPrecondition("a", 10, 10)
	for name, report := range map[string]Report{
		"the only delete cannot have met its precondition": Check(newTwoRowHistory().addWrite(conditionalDelete).addGet("a", 20).History),
		"the only delete's unknown cutoff was due before the put": Check(
			lateCutoff.addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 1}}, Commit: 10}).addGet("a", 20).History),
		"two deletes explain three disappearances": Check(newTwoRowHistory().
			addWrite(Write{Mutations: []Mutation{deleteA}}).addWrite(Write{Mutations: []Mutation{deleteA}}).addGet("a", 15).
			addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 5}}, Commit: 20}).addGet("a", 25).
			addWrite(Write{Mutations: []Mutation{{Key: "a", Value: 7}}, Commit: 30}).addGet("a", 35).History),
		"an incremental check ignores a failed precondition": checkIncrementally(refused.History),
	} {
		t.Run(name, func(t *testing.T) {
			assert.Positive(t, report.WriteCount)
			assert.NotEmpty(knownbug.ExpectFailure(t, "checker-unknown-outcomes"), report.Violations)
		})
	}
}
