package chaos

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

func TestCutoffTimeoutFailsARunUnlessASyncWasSlow(t *testing.T) {
	for name, test := range map[string]struct {
		isShort, hasSlowSync bool
		firstError, expected error
	}{
		"slow sync":         {true, true, client.ErrCutoffTimeout, nil},
		"earlier slow sync": {true, false, client.ErrCutoffTimeout, client.ErrCutoffTimeout},
		"full run":          {false, true, client.ErrCutoffTimeout, client.ErrCutoffTimeout},
		"other error":       {true, true, client.ErrDiskFull, client.ErrDiskFull},
	} {
		faults := &Faults{}
		faults.recordSync(time.Now().Add(-time.Second))
		harness := &Harness{Options: Options{IsShort: test.isShort, Progress: io.Discard}, result: &Result{}, faults: map[*local.Node]*Faults{{}: faults}}
		callCount := 0
		_, err := retryAfterSlowSync(harness, func() (int, error) {
			if callCount++; callCount == 1 {
				return 0, test.firstError
			}
			if test.hasSlowSync {
				time.Sleep(time.Millisecond) // The clock must advance past the start of the call.
				faults.recordSync(time.Now().Add(-time.Second))
			}
			return callCount, nil
		})
		require.ErrorIs(t, err, test.expected, name)
	}
}
