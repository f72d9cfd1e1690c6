package manifest

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/watermark"
)

const testPath = "/" + FileName

func openTestManifest(t testing.TB) (*Manifest, *memfs.FS) {
	fileSystem := memfs.New(rand.New(rand.NewPCG(1, 1)))
	manifest, checkpoints, err := Open(fileSystem, "/", identity.Ownership{})
	require.NoError(t, err)
	require.Empty(t, checkpoints)
	return manifest, fileSystem
}

func makeReplacement(shardID, gcThreshold uint64, metadata string, tableNumbers ...uint64) *manifestpb.Change {
	checkpoint := &manifestpb.Checkpoint{ShardId: shardID, GcThreshold: gcThreshold, ErasedThrough: gcThreshold, Metadata: []byte(metadata)}
	for _, number := range tableNumbers {
		checkpoint.Tables = append(checkpoint.Tables, &manifestpb.Table{Number: number})
	}
	return &manifestpb.Change{Kind: manifestpb.ChangeKind_CHANGE_KIND_REPLACE, Checkpoint: checkpoint}
}

func TestConcurrentCommitsAreDurableAndTheFileIsBounded(t *testing.T) {
	manifest, fileSystem := openTestManifest(t)
	var group errgroup.Group
	for shardID := range uint64(8) {
		group.Go(func() (err error) {
			for round := uint64(1); round <= 100 && err == nil; round++ {
				err = manifest.Commit(makeReplacement(shardID+1, round, string(make([]byte, 20<<10))))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Less(t, len(fileSystem.ReadFile(testPath)), 2*minRewriteBytes)
	fileSystem.Crash()
	_, checkpoints, err := Open(fileSystem, "/", identity.Ownership{})
	require.NoError(t, err)
	require.Len(t, checkpoints, 8)
	for _, checkpoint := range checkpoints {
		require.EqualValues(t, 100, checkpoint.GcThreshold)
	}
}

func TestSharedTableIsReferencedUntilItsLastCheckpointDropsIt(t *testing.T) {
	manifest, _ := openTestManifest(t)
	require.NoError(t, manifest.Commit(makeReplacement(1, 0, "", 5), makeReplacement(2, 0, "", 5)))
	require.NoError(t, manifest.Commit(makeReplacement(1, 0, "", 6)))
	require.True(t, manifest.IsReferenced(5))
	require.NoError(t, manifest.Commit(&manifestpb.Change{Kind: manifestpb.ChangeKind_CHANGE_KIND_REMOVE, Checkpoint: &manifestpb.Checkpoint{ShardId: 2}}))
	require.False(t, manifest.IsReferenced(5))
	require.True(t, manifest.IsReferenced(6))
}

func TestRewriteErasesSupersededMetadata(t *testing.T) {
	manifest, fileSystem := openTestManifest(t)
	require.NoError(t, manifest.Commit(makeReplacement(1, 10, "prepared value")))
	require.NoError(t, manifest.Commit(makeReplacement(1, 20, "")))
	getErasedThrough := func() hlc.Timestamp {
		builder := watermark.NewBuilder(0)
		manifest.AddWatermarks(builder)
		return builder.BuildMap().Base
	}
	require.Equal(t, []hlc.Timestamp{10, 10}, []hlc.Timestamp{getErasedThrough(), manifest.GetSupersededTimestamp()})
	require.Contains(t, string(fileSystem.ReadFile(testPath)), "prepared value")
	require.NoError(t, manifest.Rewrite())
	require.Equal(t, []hlc.Timestamp{20, hlc.MaxTimestamp}, []hlc.Timestamp{getErasedThrough(), manifest.GetSupersededTimestamp()})
	require.NotContains(t, string(fileSystem.ReadFile(testPath)), "prepared value")
}

func TestOnlyAnUnsealedLastFrameMayBeTorn(t *testing.T) {
	manifest, fileSystem := openTestManifest(t)
	require.NoError(t, manifest.Commit(makeReplacement(1, 10, "first")))
	lastFrameOffset := int(manifest.end.offset)
	require.NoError(t, manifest.Commit(makeReplacement(1, 20, "second"), makeReplacement(2, 20, "second")))
	for offset := range int(manifest.end.offset) {
		data := fileSystem.ReadFile(testPath)
		data[offset] ^= 0x10
		_, err := decodeFile(data, removalSet{}, &fileContents{})
		require.ErrorIs(t, err, table.ErrCorruption, "offset %d", offset)
		if offset >= lastFrameOffset {
			checkpoints, err := decodeFile(data[:manifest.end.offset], removalSet{}, &fileContents{})
			require.NoError(t, err)
			require.Len(t, checkpoints, 1)
			require.Equal(t, "first", string(checkpoints[0].Metadata))
		}
	}
}

func TestFrameOfAnEarlierFileIsNotApplied(t *testing.T) {
	manifest, fileSystem := openTestManifest(t)
	var contents [2][]byte
	var frameOffset int64
	for round := range uint64(2) {
		require.NoError(t, manifest.Commit(makeReplacement(1, 10+20*round, ""), makeReplacement(2, 10+20*round, "")))
		require.NoError(t, manifest.Rewrite())
		frameOffset = manifest.end.offset
		require.NoError(t, manifest.Commit(makeReplacement(1, 20+20*round, "")))
		contents[round] = fileSystem.ReadFile(testPath)
	}
	require.Len(t, contents[1], len(contents[0]))
	copy(contents[1][frameOffset:], contents[0][frameOffset:])
	_, err := decodeFile(contents[1], removalSet{}, &fileContents{})
	require.ErrorIs(t, err, table.ErrCorruption)
}

func TestFailedSyncStopsCommits(t *testing.T) {
	manifest, fileSystem := openTestManifest(t)
	fileSystem.FailAfter(1)
	require.ErrorIs(t, manifest.Commit(makeReplacement(1, 10, "")), ErrFailed)
	fileSystem.FailAfter(-1)
	require.ErrorIs(t, manifest.Commit(makeReplacement(1, 10, "")), ErrFailed)
	require.ErrorIs(t, manifest.Rewrite(), ErrFailed)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	frame, err := encodeFrame(nil, framePosition{})
	require.NoError(t, err)
	frame[4]++
	binary.LittleEndian.PutUint32(frame[28:], crc32.Checksum(frame[:28], checksumTable))
	_, err = decodeFile(frame, removalSet{}, &fileContents{})
	require.ErrorContains(t, err, "format version 3 is not supported")
}

func FuzzDecode(f *testing.F) {
	frame, err := encodeFrame([]*manifestpb.Change{makeReplacement(1, 10, "metadata", 5)}, framePosition{})
	require.NoError(f, err)
	f.Add(frame)
	f.Add(frame[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		checkpoints, _ := decodeFile(data, removalSet{}, &fileContents{})
		// The payload decoder gets the input too, as if its checksum had matched.
		if set := (checkpointSet{}); set.applyPayload(data, removalSet{}, &fileContents{}) == nil {
			checkpoints = append(checkpoints, set.listCheckpoints()...)
		}
		for _, checkpoint := range checkpoints {
			require.NotZero(t, checkpoint.ShardId)
		}
	})
}

func TestManifestWithoutRoomForARewriteIsContinued(t *testing.T) {
	for name, tail := range map[string]string{"sealed": "", "torn": strings.Repeat("torn frame", 100)} {
		t.Run(name, func(t *testing.T) {
			manifest, fileSystem := openTestManifest(t)
			first := makeReplacement(1, 10, "prepared value")
			first.Checkpoint.MetadataSegments = []*manifestpb.MetadataSegment{{Data: []byte("dropped")}, {Data: []byte("kept")}}
			second := makeReplacement(1, 20, "")
			second.Checkpoint.MetadataSegments = first.Checkpoint.MetadataSegments[1:]
			require.NoError(t, manifest.Commit(first))
			require.NoError(t, manifest.Commit(second))
			_, err := manifest.file.WriteAt([]byte(tail), manifest.end.offset)
			require.NoError(t, err)
			fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
				if operation == memfs.OperationWrite && strings.HasSuffix(path, temporaryFileName) {
					return syscall.ENOSPC
				}
				return nil
			})
			manifest, checkpoints, err := Open(fileSystem, "/", identity.Ownership{})
			require.NoError(t, err)
			require.Zero(t, manifest.GetSupersededTimestamp(), "the file still has the first checkpoint")
			third := makeReplacement(1, 30, "")
			third.Checkpoint.MetadataSegments = []*manifestpb.MetadataSegment{checkpoints[0].MetadataSegments[0], {Data: []byte("added")}}
			require.NoError(t, manifest.Commit(third))

			fileSystem.Crash()
			fileSystem.SetInjector(nil)
			_, checkpoints, err = Open(fileSystem, "/", identity.Ownership{})
			require.NoError(t, err)
			require.EqualValues(t, 30, checkpoints[0].GcThreshold)
			require.Equal(t, "kept", string(checkpoints[0].MetadataSegments[0].Data))
			require.Equal(t, "added", string(checkpoints[0].MetadataSegments[1].Data))
		})
	}
}

func TestUpgradeRefusesAManifestOfAnotherNode(t *testing.T) {
	manifest, fileSystem := openTestManifest(t)
	change := makeReplacement(1, 10, "")
	change.Checkpoint.ReplicaId = uint64(identity.MakeReplicaID(1, 7))
	require.NoError(t, manifest.Commit(change))
	_, _, err := Open(fileSystem, "/", identity.Ownership{Owner: identity.Owner{ClusterID: 1, NodeID: 8}})
	require.ErrorContains(t, err, "it holds a replica of node 7, expected node 8")
	_, _, err = Open(fileSystem, "/", identity.Ownership{Owner: identity.Owner{ClusterID: 1, NodeID: 7}})
	require.NoError(t, err)
}
