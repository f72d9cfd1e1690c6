package objectstore

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var errCachingMount = errors.New("the directory is on an NFS mount that caches names, so a node could miss the files of another; " +
	"unmount it, and mount it with lookupcache=none,actimeo=0")

// mountChecker refuses the mounts on which a file is not visible to every reader at once. It is safe for concurrent use.
type mountChecker struct {
	listMounts func(directory string) ([]*procfs.MountInfo, error)
	// acceptedDevice is the device of the last directory that has passed, or zero.
	acceptedDevice atomic.Uint64
}

func (checker *mountChecker) checkDirectory(root *os.Root) error {
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	device := info.Sys().(*syscall.Stat_t).Dev
	if device == checker.acceptedDevice.Load() {
		return nil
	}
	mounts, err := checker.listMounts(root.Name())
	if err != nil {
		return fmt.Errorf("list the mounts: %s", err.Error()) // The cause must not pass for a missing file of the store.
	}
	for _, mount := range mounts {
		isNFS := mount.MajorMinorVer == formatDevice(device) && strings.TrimSuffix(mount.FSType, "4") == "nfs"
		// The kernel omits default options, and prints acdirmax=0 for both actimeo=0 and noac.
		if isNFS && (mount.SuperOptions["lookupcache"] != "none" || mount.SuperOptions["acdirmax"] != "0") {
			return fmt.Errorf("%s: %w", mount.MountPoint, errCachingMount)
		}
	}
	checker.acceptedDevice.Store(device)
	return nil
}

// listMountsIfNFS returns nothing for a directory on another file system. The parser refuses the whole table for one unusual mount.
func listMountsIfNFS(directory string) ([]*procfs.MountInfo, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil || fileSystem.Type != unix.NFS_SUPER_MAGIC {
		return nil, err
	}
	return procfs.GetMounts()
}

func formatDevice(device uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}
