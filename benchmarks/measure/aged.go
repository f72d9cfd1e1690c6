package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/internal/workload"
)

const (
	evictionInterval = 100 * time.Millisecond
	// extentBytes is a multiple of the largest page, which the kernel evicts only as a whole.
	extentBytes = 2 << 20
)

func (options *options) getPageCacheBytes() int64 { return options.nodeMemoryMiB << 20 * 3 / 4 }

// extent is a part of a table file.
type extent struct {
	path              string
	offset, byteCount int64
}

// listExtents returns a node's tables in parts of at most extentBytes, and their total size.
func listExtents(dataDirectory string) (extents []extent, totalBytes int64, err error) {
	directory := filepath.Join(dataDirectory, "tables")
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		// A compaction may have removed the file.
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".table" {
			path := filepath.Join(directory, entry.Name())
			for offset := int64(0); offset < info.Size(); offset += extentBytes {
				extents = append(extents, extent{path, offset, min(extentBytes, info.Size()-offset)})
			}
			totalBytes += info.Size()
		}
	}
	return extents, totalBytes, err
}

// fillTables applies the profile's writes and range deletes at full speed, until every node's tables have the aged size.
func (run *run) fillTables(ctx context.Context) error {
	requiredBytes := run.tableRatio * (run.nodeMemoryMiB<<20 + run.getPageCacheBytes())
	for {
		smallestBytes := int64(math.MaxInt64)
		for _, node := range run.nodes {
			_, tableBytes, err := listExtents(node.DataDirectory)
			if err != nil {
				return err
			}
			smallestBytes = min(smallestBytes, tableBytes)
		}
		log.Printf("the smallest node has %d MiB of tables, and needs %d MiB", smallestBytes>>20, requiredBytes>>20)
		if smallestBytes >= requiredBytes {
			return nil
		}
		report, err := run.writeRows(ctx, append([]string{"--rate=0", "--duration=20s", fmt.Sprint("--seed=", smallestBytes)}, run.fillFlags...)...)
		if err != nil {
			return err
		}
		if report.RowCount == 0 {
			return fmt.Errorf("fill the tables: the cluster acknowledged 0 rows: %s", report.LastError)
		}
	}
}

// startPageCacheLimiter keeps each node's tables within limitBytes of the kernel's page cache, until stop is called.
// Unlike a memory cgroup, it needs no privilege.
func startPageCacheLimiter(ctx context.Context, nodes []node, limitBytes int64) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() (err error) {
			for err == nil && workload.SleepFor(ctx, evictionInterval) == nil {
				err = limitPageCache(node.DataDirectory, limitBytes)
			}
			return err
		})
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

// limitPageCache evicts random extents of a node's tables, so that at most limitBytes of clean pages stay cached.
func limitPageCache(dataDirectory string, limitBytes int64) error {
	extents, _, err := listExtents(dataDirectory)
	rand.Shuffle(len(extents), func(left, right int) { extents[left], extents[right] = extents[right], extents[left] })
	for _, extent := range extents {
		cachedBytes, err := extent.evictAbove(limitBytes)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("limit the page cache of %s, which needs Linux 6.5: %w", extent.path, err)
		}
		limitBytes -= cachedBytes
	}
	return err
}
