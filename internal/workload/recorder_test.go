package workload

import (
	"encoding/gob"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/virtualtime"
)

// replaceChecker gives runner a checker that answers its first batch after delay.
func replaceChecker(runner *Runner, delay time.Duration) {
	runner.stopChecker()
	requestReader, requestWriter := io.Pipe()
	responseReader, responseWriter := io.Pipe()
	time.AfterFunc(delay, func() { responseWriter.CloseWithError(ServeChecker(requestReader, responseWriter)) })
	runner.startChecker(&checkerConnection{requests: gob.NewEncoder(requestWriter), responses: gob.NewDecoder(responseReader), stop: requestWriter.Close})
}

func TestStalledCheckerGetsASmallerSampleAndNoFalseViolation(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config, database := NewConfig(), &memoryDatabase{}
		config.TenantCount, config.Skew, config.Rate = 100, 0, 500
		runner, err := NewRunner(t.Context(), database, config)
		require.NoError(t, err)
		replaceChecker(runner, time.Minute)
		runner.StartLoad()
		time.Sleep(time.Minute + 5*time.Second)
		check := runner.Close()
		require.Empty(t, check.Violations)
		require.Positive(t, check.ReadCount)
		require.Less(t, check.WriteCount, database.writeCount/3)
		require.GreaterOrEqual(t, runner.recorder.rankLimit.Load(), uint32(math.MaxUint32/20))
	})
}
