package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// The directory is local, and a mount table in the kernel's format describes its device.
func TestNFSMountThatCachesNamesIsRefused(t *testing.T) {
	const uncached = "acregmin=0,acregmax=0,acdirmin=0,acdirmax=0"
	for mount, isRefused := range map[string]bool{
		"nfs4 server:/export rw,vers=4.2,hard,proto=tcp":                           true,
		"nfs server:/export rw,vers=3,hard,lookupcache=none":                       true,
		"nfs4 server:/export rw,vers=4.2," + uncached + ",hard,noac":               true,
		"nfs4 server:/export rw,vers=4.2," + uncached + ",hard,lookupcache=none":   false,
		"nfs server:/export rw,vers=3," + uncached + ",hard,noac,lookupcache=none": false,
		"ext4 /dev/vda rw": false,
	} {
		t.Run(mount, func(t *testing.T) {
			_, directory := openDirectory(t.Context(), t)
			var status syscall.Stat_t
			require.NoError(t, syscall.Stat(directory, &status))
			procDirectory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(procDirectory, "self"), 0o700))
			table := fmt.Sprintf("30 1 0:0 / /other rw - nfs4 server:/other rw\n31 1 %s / /mnt rw - %s\n", formatDevice(status.Dev), mount)
			require.NoError(t, os.WriteFile(filepath.Join(procDirectory, "self", "mountinfo"), []byte(table), 0o600))
			proc, err := procfs.NewFS(procDirectory)
			require.NoError(t, err)
			store := newDirectoryStore(t.Context(), directory)
			store.mounts.listMounts = func(string) ([]*procfs.MountInfo, error) { return proc.GetMounts() }

			_, readError := store.ReadFile("bases/stream/1", 0, Unlimited)
			_, listError := store.ListDirectory("", "", Unlimited)
			for _, err := range []error{readError, listError, store.CreateFile("segments/1", nil)} {
				if isRefused {
					require.ErrorIs(t, err, errCachingMount)
					require.True(t, IsInvalidLocation(err))
				} else {
					require.NoError(t, err)
				}
			}
		})
	}
}
