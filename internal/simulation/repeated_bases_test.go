package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countKeysWithoutFirstBase gives each node one shard to read. It returns the number of keys without a base after 1.5 times the duration of that.
func countKeysWithoutFirstBase(t *testing.T, everySeconds uint64) int {
	const shardRowCount, pageInterval = 80, 500 * time.Millisecond
	source, keys := startPacedSource(t, founderCount, shardRowCount, pageInterval, 10*time.Minute, 10*time.Minute)
	require.Nil(t, source.trySchedule(everySeconds, 3600))
	source.runFor(shardRowCount * pageInterval * 3 / 2)
	return source.countKeysWithoutBase(keys, 0)
}

func TestRepeatedBasesDoNotDelayKeysWithoutABase(t *testing.T) {
	t.Parallel()
	require.Zero(t, countKeysWithoutFirstBase(t, 600), "no key is due twice")
	require.Zero(t, countKeysWithoutFirstBase(t, 8))
}
