package localtest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOldTestDirectoriesAreRemoved(t *testing.T) {
	parent := t.TempDir()
	createDirectory := func(name string, age time.Duration) string {
		path := filepath.Join(parent, name)
		require.NoError(t, os.Mkdir(path, 0o700))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		return path
	}
	abandoned, recent := createDirectory("tidemark-test-1", time.Hour), createDirectory("tidemark-test-2", 0)
	unrelated := createDirectory("tidemark-1", time.Hour)
	removeAbandonedDirectories(parent)
	require.NoDirExists(t, abandoned)
	require.DirExists(t, recent)
	require.DirExists(t, unrelated)
}

func TestStallMonitorReportsTheLongestStall(t *testing.T) {
	var monitor stallMonitor
	for _, duration := range []time.Duration{time.Second, 3 * time.Second, 2 * time.Second} {
		recordStall(&monitor.longestTimerDelay, duration)
	}
	require.Regexp(t, "scheduler delay: 3s, until .*: not measured;", monitor.String())
}
