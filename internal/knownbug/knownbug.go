// Package knownbug marks an assertion as expected to fail because of an open bug.
//
// A test sets up with ordinary assertions, so that any other failure fails it. It then asserts the
// correct behavior, with the result of [ExpectFailure] in place of t:
//
//	rows, err := scan()
//	require.NoError(t, err)
//	assert.Len(knownbug.ExpectFailure(t, "scan-order"), rows, 2)
//
// The bug's name is the NAME of journal/bugs/NAME.md. Once the bug is fixed, replacing the call by t
// turns the test into its regression test.
package knownbug

import (
	"fmt"
	"os"
	"sync/atomic"
)

// StrictVariable names the environment variable that, unless it is empty, makes every expected
// failure a real one. It lacks the prefix TIDEMARK_, which belongs to the command's settings.
const StrictVariable = "FAIL_KNOWN_BUGS"

// Test is the part of [testing.TB] that this package uses.
type Test interface {
	Helper()
	Cleanup(func())
	Failed() bool
	Skipped() bool
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// Expectation receives the failures that are a bug's symptom. It implements testify's
// assert.TestingT, and is safe for concurrent use.
type Expectation struct {
	test      Test
	name      string
	hasFailed atomic.Bool
}

// ExpectFailure returns an Expectation that must receive a failure before t ends. Otherwise t fails,
// so the symptom must be deterministic.
func ExpectFailure(t Test, name string) *Expectation {
	t.Helper()
	expectation := AllowFailure(t, name)
	t.Cleanup(func() {
		t.Helper()
		if !expectation.hasFailed.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("known bug %s did not show: if it is fixed, replace knownbug.ExpectFailure by t to make "+
				"this a regression test, and update journal/bugs/%s.md", name, name)
		}
	})
	return expectation
}

// AllowFailure is [ExpectFailure] for a symptom that cannot be made deterministic: t passes with or
// without it. Such a test does not notice a fix.
func AllowFailure(t Test, name string) *Expectation {
	return &Expectation{test: t, name: name}
}

// Errorf reports the bug's symptom.
func (e *Expectation) Errorf(format string, arguments ...any) {
	e.test.Helper()
	e.hasFailed.Store(true)
	symptom := fmt.Sprintf(format, arguments...)
	if os.Getenv(StrictVariable) != "" {
		e.test.Errorf("known bug %s: %s", e.name, symptom)
		return
	}
	e.test.Logf("expected failure, known bug %s: %s", e.name, symptom)
}
