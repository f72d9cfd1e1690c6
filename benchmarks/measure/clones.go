package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// setCloneVariables configures the next servers, which need the build tag clones. See internal/lsm/clones.go.
func (run *run) setCloneVariables() error {
	if run.getMergeRate() < 0 {
		return os.Unsetenv("CLONED_TENANTS")
	}
	return errors.Join(os.Setenv("CLONED_TENANTS", fmt.Sprint(run.tenantsPerNode*run.nodeCount)),
		os.Setenv("CLONE_MERGE_RATE", fmt.Sprint(run.getMergeRate())))
}

// getMergeRate returns the server's value of --merge-rates. It is negative for a server without clones.
func (run *run) getMergeRate() float64 {
	if run.tenantsPerNode == 0 {
		return -1
	}
	return run.mergeRates[min(run.serverIndex, len(run.mergeRates)-1)]
}

// waitForClones follows the preload, whose rows make the nodes link their clones. It returns once none has linked one for a while.
func (run *run) waitForClones(ctx context.Context) error {
	const pollInterval = 2 * time.Second
	if run.getMergeRate() < 0 {
		return nil
	}
	var previousCounts []int
	for {
		var counts []int
		for _, node := range run.nodes {
			entries, err := os.ReadDir(filepath.Join(node.DataDirectory, "tables"))
			if err != nil {
				return err
			}
			counts = append(counts, len(slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Type() != fs.ModeSymlink })))
		}
		if isStable := slices.Equal(counts, previousCounts); isStable && slices.Contains(counts, 0) {
			return fmt.Errorf("the nodes have %v clones after the preload: %s needs the build tag clones", counts, run.executable)
		} else if isStable {
			return nil
		}
		if previousCounts = counts; workload.SleepFor(ctx, pollInterval) != nil {
			return ctx.Err()
		}
	}
}
