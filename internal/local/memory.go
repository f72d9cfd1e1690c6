package local

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetDefaultMemoryBytes returns half of the memory of the machine, or of its cgroup if that has less.
func GetDefaultMemoryBytes() (int64, error) {
	return computeDefaultMemoryBytes(memlimit.FromSystem, memlimit.FromCgroup, os.DirFS("/"))
}

func computeDefaultMemoryBytes(getMachineBytes, getCgroupBytes memlimit.Provider, root fs.FS) (int64, error) {
	totalBytes, err := memlimit.ApplyFallback(getMachineBytes, getCgroupBytes)()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory size for --memory: %w", err)
	}
	if limitBytes, err := getCgroupBytes(); err == nil {
		totalBytes = min(totalBytes, limitBytes)
	}
	return int64(min(totalBytes, readMemoryHigh(root)) / 2), nil
}

// readMemoryHigh returns the lowest memory.high of the process's cgroup and its ancestors. The kernel throttles the process
// above it. Package memlimit reads only memory.max.
func readMemoryHigh(root fs.FS) uint64 {
	membership, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, group, _ := strings.Cut(string(membership), "0::")
	lowestBytes := uint64(math.MaxUint64)
	for directory := path.Join("sys/fs/cgroup", strings.TrimSpace(group)); directory != "."; directory = path.Dir(directory) {
		content, _ := fs.ReadFile(root, directory+"/memory.high")
		if limitBytes, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			lowestBytes = min(lowestBytes, limitBytes)
		}
	}
	return lowestBytes
}
