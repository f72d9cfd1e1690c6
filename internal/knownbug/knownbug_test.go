package knownbug_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// recordedTest is a knownbug.Test that records its output.
type recordedTest struct {
	logs, errors string
	isSkipped    bool
	cleanups     []func()
}

func (r *recordedTest) Helper()                {}
func (r *recordedTest) Cleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }
func (r *recordedTest) Failed() bool           { return r.errors != "" }
func (r *recordedTest) Skipped() bool          { return r.isSkipped }

func (r *recordedTest) Logf(format string, arguments ...any) {
	r.logs += fmt.Sprintf(format, arguments...)
}

func (r *recordedTest) Errorf(format string, arguments ...any) {
	r.errors += fmt.Sprintf(format, arguments...)
}

func runTest(t *testing.T, strictValue string, body func(test *recordedTest)) *recordedTest {
	t.Setenv(knownbug.StrictVariable, strictValue)
	test := &recordedTest{}
	body(test)
	for _, cleanup := range test.cleanups {
		cleanup()
	}
	return test
}

var markers = map[string]func(knownbug.Test, string) *knownbug.Expectation{
	"ExpectFailure": knownbug.ExpectFailure,
	"AllowFailure":  knownbug.AllowFailure,
}

func TestSymptomIsLoggedUnlessStrict(t *testing.T) {
	for name, mark := range markers {
		t.Run(name, func(t *testing.T) {
			body := func(test *recordedTest) { assert.Equal(mark(test, "example"), 1, 2, "row count") }
			test := runTest(t, "", body)
			assert.Empty(t, test.errors)
			assert.Regexp(t, `(?s)expected failure, known bug example: .*row count`, test.logs)
			assert.Regexp(t, `(?s)^known bug example: .*row count\s*$`, runTest(t, "1", body).errors)
		})
	}
}

func TestAbsentSymptomFailsOnlyExpectFailure(t *testing.T) {
	test := runTest(t, "", func(test *recordedTest) { assert.Equal(knownbug.ExpectFailure(test, "example"), 1, 1) })
	assert.Regexp(t, `example did not show.*regression test.*journal/bugs/example\.md`, test.errors)
	test = runTest(t, "1", func(test *recordedTest) { assert.Equal(knownbug.AllowFailure(test, "example"), 1, 1) })
	assert.Empty(t, test.errors)
}

func TestOtherFailureIsNeitherHiddenNorTakenForAFix(t *testing.T) {
	for _, actual := range []int{1, 2} {
		test := runTest(t, "", func(test *recordedTest) {
			assert.Equal(knownbug.ExpectFailure(test, "example"), 1, actual)
			test.Errorf("other failure")
		})
		assert.Equal(t, "other failure", test.errors)
	}
}

func TestSkippedTestIsNotTakenForAFix(t *testing.T) {
	test := runTest(t, "", func(test *recordedTest) {
		knownbug.ExpectFailure(test, "example")
		test.isSkipped = true
	})
	assert.Empty(t, test.errors)
}
