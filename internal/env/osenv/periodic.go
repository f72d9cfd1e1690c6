package osenv

import (
	"time"

	"github.com/wilvane/tidemark/internal/env"
)

// sleepUntilNextPeriod sleeps for env.GetAlignedDelay.
func sleepUntilNextPeriod(period time.Duration) { time.Sleep(env.GetAlignedDelay(time.Now(), period)) }
