package simulation

import (
	"bytes"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

// These are the schedules of seeds 11506, 15086 and 19202: a disk fills, a byte of its log changes, and the node restarts.
// The disk has room for the files that a start creates, but not for a copy of the log.
func TestNodeWithACorruptLogStartsOnAFullDisk(t *testing.T) {
	const freeBytes, firstBatchOffset = 32 << 10, 100
	// Each returns the index of the damaged segment from the end, and the offset in its contents.
	locators := map[string]func(contents [][]byte) (int, int){
		"first batch of the last segment": func([][]byte) (int, int) { return 0, firstBatchOffset },
		"last batch of a sealed segment":  func(contents [][]byte) (int, int) { return 1, len(bytes.TrimRight(contents[1], "\x00")) - 1 },
		"first batch of a sealed segment": func([][]byte) (int, int) { return 1, firstBatchOffset },
	}
	for name, locateDamage := range locators {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				damaged := scenario.listVoters()[1]
				for range 3 { // Each start begins a segment.
					scenario.putKey(1, 300)
					damaged.kill(time.Millisecond)
					require.True(scenario.t, scenario.runUntil(func() bool { return damaged.node != nil }, time.Second))
					scenario.runFor(time.Second)
				}
				scenario.damaged[damaged.id] = true
				damaged.kill(time.Millisecond)
				disk := damaged.copyDisk()
				damaged.disk, damaged.isCorrupt = disk, true
				names := slices.DeleteFunc(disk.ListFiles(), func(name string) bool { return path.Ext(name) != ".log" })
				slices.Reverse(names)
				index, offset := locateDamage([][]byte{disk.ReadFile(names[0]), disk.ReadFile(names[1])})
				require.True(scenario.t, disk.Corrupt(names[index], int64(offset)))
				require.NoError(scenario.t, disk.ResizeBallast(dataDirectory, 0))
				usage, err := disk.GetDiskUsage(dataDirectory)
				require.NoError(scenario.t, err)
				disk.SetCapacity(int64(usage.TotalBytes-usage.AvailableBytes) + freeBytes)

				scenario.runFor(10 * time.Millisecond)
				require.NotNil(scenario.t, damaged.node, "the first start succeeds")
				require.Positive(scenario.t, damaged.node.Store.GetStats().CorruptReplicas)
				require.Nil(scenario.t, scenario.tryScan())
				disk.SetCapacity(memfs.DefaultCapacityBytes)
			})
		})
	}
}
