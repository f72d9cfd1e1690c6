//go:build !race

// Package virtualtime runs tests in a synctest bubble, also under the race detector.
package virtualtime

import (
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test.
func RunTest(t *testing.T, test func(*testing.T)) { synctest.Test(t, test) }
