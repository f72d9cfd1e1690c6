package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/statefile"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	cacheFileName = "directory-cache"

	nodeWriteDelay       = 200 * time.Millisecond
	cacheWriteRetryDelay = 5 * time.Second
)

// getRouteWriteDelay bounds the write rate to about 30 KB/s. A stale route only costs a redirect.
func getRouteWriteDelay(shardCount int) time.Duration {
	return time.Second + time.Duration(shardCount)*4*time.Millisecond
}

// cacheFile persists the node's catalog, so that it restarts and serves while the directory is down.
type cacheFile struct {
	directory *Directory
	// clusterVersion is the version in the latest write.
	clusterVersion uint32
	// timer is nil unless changes wait for the deadline.
	timer     env.Timer
	deadline  time.Duration
	isWriting bool
	// waiters get the result of the next write.
	waiters []func(error)
}

func locateCacheFile(fileSystem env.FS, dataDirectory string) statefile.File {
	return statefile.File{FS: fileSystem, Path: filepath.Join(dataDirectory, cacheFileName), Magic: "TMDC", Version: 1}
}

// HasPeers reports whether each shard of self has a voter on another node that is expected to run. A learner may
// be empty. Without a cache in dataDirectory, it goes by the directory shard in seed, which may be nil. It blocks on I/O.
func HasPeers(fileSystem env.FS, dataDirectory string, self identity.NodeID, seed *Seed) (bool, error) {
	var cached directorypb.CacheFile
	err := locateCacheFile(fileSystem, dataDirectory).ReadMessage(&cached)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) {
		return false, err
	}
	records := catalog.NewForNode(self)
	for _, record := range cached.Records {
		records.Put(record)
	}
	hasOtherVoter := func(descriptor *pb.ShardDescriptor) bool {
		return slices.ContainsFunc(descriptor.GetReplicas(), func(member *pb.ReplicaDescriptor) bool {
			return member.GetNode() != self && member.IsVoter() && !catalog.IsRemoved(records.GetNode(member.GetNode()))
		})
	}
	if records.CountShards() == 0 {
		return hasOtherVoter(seed.GetRoute().GetShard()), nil
	}
	return !slices.ContainsFunc(slices.Collect(records.ListOwnShards()), func(own *pb.ShardDescriptor) bool { return !hasOtherVoter(own) }), nil
}

// read returns nil if the file does not exist. That of another cluster counts as damaged: its descriptors would remove replicas.
func (file *cacheFile) read() (*directorypb.CacheFile, error) {
	contents := &directorypb.CacheFile{}
	if err := locateCacheFile(file.directory.options.FS, file.directory.options.DataDirectory).ReadMessage(contents); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if expected := uint64(file.directory.options.ClusterID); contents.ClusterId != 0 && contents.ClusterId != expected {
		return nil, fmt.Errorf("%w %s: it belongs to cluster %d, expected %d", statefile.ErrDamaged, cacheFileName, contents.ClusterId, expected)
	}
	return contents, nil
}

// write may run on any goroutine. The contents are durable when it returns.
func (file *cacheFile) write(contents *directorypb.CacheFile) error {
	contents.ClusterId = uint64(file.directory.options.ClusterID)
	return locateCacheFile(file.directory.options.FS, file.directory.options.DataDirectory).WriteMessage(contents)
}

// save calls done once the present catalog is durable, or its write has failed.
func (file *cacheFile) save(done func(error)) {
	file.waiters = append(file.waiters, done)
	file.scheduleWrite(0)
}

// scheduleWrite saves the catalog within delay, or once the write in progress has ended.
func (file *cacheFile) scheduleWrite(delay time.Duration) {
	loop := file.directory.options.Loop
	deadline := loop.GetMonotonicTime() + delay
	if file.timer != nil {
		if file.deadline <= deadline {
			return
		}
		file.timer.Cancel()
	}
	file.deadline, file.timer = deadline, loop.Schedule(delay, file.startWrite)
}

func (file *cacheFile) startWrite() {
	file.timer = nil
	if file.isWriting {
		file.scheduleWrite(nodeWriteDelay)
		return
	}
	directory := file.directory
	contents := &directorypb.CacheFile{Sequence: directory.catalog.GetSequence(), Horizon: directory.catalog.GetHorizon()}
	records := directory.catalog.SnapshotRecords()
	file.isWriting, file.clusterVersion = true, directory.catalog.GetCluster().GetVersion()
	waiters := file.waiters
	file.waiters = nil
	directory.options.Executor.Submit(env.TaskFlush, func() {
		contents.Records = slices.Collect(records)
		err := file.write(contents)
		directory.options.Loop.Post(func() {
			file.isWriting = false
			if err != nil {
				directory.options.Logger.Warn("cannot save the directory cache", "error", err)
				file.scheduleWrite(cacheWriteRetryDelay)
			}
			for _, done := range waiters {
				done(err)
			}
		})
	})
}
