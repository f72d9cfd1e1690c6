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
		isShort              bool
		syncDuration         time.Duration
		firstError, expected error
	}{
		"slow sync":         {true, time.Second, client.ErrCutoffTimeout, nil},
		"earlier slow sync": {true, 0, client.ErrCutoffTimeout, client.ErrCutoffTimeout},
		"too little delay":  {true, 2 * slowSyncThreshold, client.ErrCutoffTimeout, client.ErrCutoffTimeout},
		"full run":          {false, time.Second, client.ErrCutoffTimeout, client.ErrCutoffTimeout},
		"other error":       {true, time.Second, client.ErrDiskFull, client.ErrDiskFull},
	} {
		faults := &Faults{}
		faults.recordSync(time.Now().Add(-time.Second))
		require.GreaterOrEqual(t, faults.SlowSyncTime.Load(), int64(time.Second))
		harness := &Harness{Options: Options{IsShort: test.isShort, Progress: io.Discard}, result: &Result{}, faults: map[*local.Node]*Faults{{}: faults}}
		callCount := 0
		_, err := retryAfterSlowSync(harness, func() (int, error) {
			if callCount++; callCount == 1 {
				return 0, test.firstError
			}
			faults.SlowSyncTime.Add(int64(test.syncDuration))
			return callCount, nil
		})
		require.ErrorIs(t, err, test.expected, name)
	}
}
