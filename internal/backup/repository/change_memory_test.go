package repository

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
)

const smallChangeBudgetBytes = 256 << 10

// meteredStore counts the bytes that are read: all of them, and the most of one call of ReadFile or RunConcurrently.
type meteredStore struct {
	objectstore.Store
	readBytes, maxBatchBytes int
}

func (store *meteredStore) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	data, err := store.Store.ReadFile(name, offset, byteCount)
	store.readBytes, store.maxBatchBytes = store.readBytes+len(data), max(store.maxBatchBytes, len(data))
	return data, err
}

func (store *meteredStore) RunConcurrently(count int, operation func(index int) error) error {
	previousBytes := store.readBytes
	err := store.Store.RunConcurrently(count, operation)
	store.maxBatchBytes = max(store.maxBatchBytes, store.readBytes-previousBytes)
	return err
}

// makeVersions returns puts of 4 KiB that commit from timestamp 2 on, and cycle through keyCount keys.
func makeVersions(versionCount, keyCount int) (versions []*rowblock.Record) {
	random := rand.NewChaCha8([32]byte{})
	for index := range versionCount {
		version := makePut(fmt.Sprintf("%05d", index%keyCount), hlc.Timestamp(2+index))
		version.Value = make([]byte, 4<<10)
		_, _ = random.Read(version.Value)
		versions = append(versions, version)
	}
	return versions
}

// writeVersions returns a repository with an empty base and the result of makeVersions in change files.
func writeVersions(t *testing.T, versions []*rowblock.Record, versionsPerFile int) (_ *testWriter, _ *meteredStore, endTimestamp uint64) {
	writer, bounds := newTestWriter(t), []hlc.Timestamp{1}
	writer.writeBase(allKeys, 1)
	for file := range slices.Chunk(versions, versionsPerFile) {
		bounds = append(bounds, file[len(file)-1].Commit)
	}
	writer.writeChanges(allKeys, bounds, versions...)
	_, err := writer.AddChangeFiles(0)
	require.NoError(t, err)
	metered := &meteredStore{Store: writer.store}
	writer.store = metered
	return writer, metered, uint64(bounds[len(bounds)-1])
}

// writeChangeFiles writes fileCount change files of 64 KiB.
func writeChangeFiles(t *testing.T, fileCount, keyCount int) (_ *testWriter, _ *meteredStore, endTimestamp uint64) {
	return writeVersions(t, makeVersions(16*fileCount, keyCount), 16)
}

// restoreVersions returns the versions that a restore of timestamp writes, and the most bytes of values that a reader had in memory.
func (writer *testWriter) restoreVersions(timestamp uint64, query RowQuery) (versions []*rowblock.Record, maxKeptBytes int) {
	plan, failure := MakePlan(writer.State.Catalog, &pb.RestoreSource{Timestamp: timestamp})
	require.Nil(writer, failure)
	require.Len(writer, plan.Parts, 1)
	for query.Part = plan.Parts[0]; ; {
		reader, err := writer.OpenRows(query)
		require.NoError(writer, err)
		span := reader.Span
		for records := []byte{0}; len(records) > 0; {
			keptBytes := len(records)
			for _, change := range reader.changes {
				keptBytes += len(change.Value)
			}
			maxKeptBytes = max(maxKeptBytes, keptBytes)
			records, err = reader.ReadRecords(1)
			require.NoError(writer, err)
			require.NoError(writer, rowblock.VisitRecords(records, func(record *rowblock.Record) {
				copied := *record
				versions = append(versions, &copied)
			}))
		}
		require.Equal(writer, span, reader.Span)
		if len(span.End) == 0 {
			return versions, maxKeptBytes
		}
		query.Part.Span = pb.NewSpan(keyspan.Span{Start: span.End})
	}
}

// requireRestoredVersions expects each written version above holdTimestamp, and each key's last other one if that is a put.
func requireRestoredVersions(t *testing.T, written, actual []*rowblock.Record, holdTimestamp hlc.Timestamp) {
	var expected []*rowblock.Record
	lastVersions := map[string]*rowblock.Record{}
	for _, version := range written {
		if holdTimestamp != 0 && version.Commit > holdTimestamp {
			expected = append(expected, version)
		} else {
			lastVersions[string(version.Key)] = version
		}
	}
	for _, version := range lastVersions {
		if version.Kind == rowblock.Put {
			expected = append(expected, version)
		}
	}
	slices.SortFunc(expected, func(left, right *rowblock.Record) int {
		return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(right.Commit, left.Commit))
	})
	require.Equal(t, len(expected), len(actual))
	for index, version := range expected {
		require.True(t, bytes.Equal(rowblock.AppendRecord(nil, version), rowblock.AppendRecord(nil, actual[index])),
			"expected %s@%d, actual %s@%d", version.Key, version.Commit, actual[index].Key, actual[index].Commit)
	}
}

func TestVersionsOfOneKeyStayWithinTheChangeBudget(t *testing.T) {
	for _, holdTimestamp := range []hlc.Timestamp{0, 5} {
		for _, versionCount := range []int{320, 3200} {
			written := makeVersions(versionCount, 1)
			writer, metered, endTimestamp := writeVersions(t, written, 16)
			actual, keptBytes := writer.restoreVersions(endTimestamp, RowQuery{HoldTimestamp: holdTimestamp, MaxChangeBytes: smallChangeBudgetBytes})
			requireRestoredVersions(t, written, actual, holdTimestamp)
			require.Less(t, keptBytes, 2*smallChangeBudgetBytes)
			require.Less(t, metered.readBytes, 8*versionCount*len(written[0].Value))
		}
	}
}

func TestConcurrentDownloadsOfChangesStayWithinTheChangeBudget(t *testing.T) {
	for _, versionCount := range []int{320, 3200} {
		for _, versionsPerFile := range []int{1, 16, versionCount} {
			written := makeVersions(versionCount, 100)
			writer, metered, endTimestamp := writeVersions(t, written, versionsPerFile)
			actual, _ := writer.restoreVersions(endTimestamp, RowQuery{MaxChangeBytes: smallChangeBudgetBytes})
			requireRestoredVersions(t, written, actual, 0)
			require.Less(t, metered.maxBatchBytes, 4*smallChangeBudgetBytes)
		}
	}
}

func TestCorruptionOfAStreamedPieceFailsTheRestore(t *testing.T) {
	writer, _, endTimestamp := writeVersions(t, makeVersions(400, 10), 400)
	run := writer.State.Catalog.Runs[len(writer.State.Catalog.Runs)-1]
	names, err := writer.FindFiles(Stream(run.Stream), 1, 1)
	require.NoError(t, err)
	file, err := writer.OpenDataFile(names[0], false)
	require.NoError(t, err)
	original := writer.memory.Files[names[0].getPath()]
	for _, offset := range []int{file.payloadOffset, file.payloadOffset + 3, file.payloadOffset + 8, len(original) / 2, len(original) - 1} {
		flipped := bytes.Clone(original)
		flipped[offset] ^= 0x40
		for _, damaged := range [][]byte{flipped, original[:offset]} {
			writer.memory.Files[names[0].getPath()] = damaged
			_, err = writer.describeVersions(endTimestamp, RowQuery{MaxChangeBytes: smallChangeBudgetBytes})
			require.ErrorIs(t, err, ErrInvalid)
			require.ErrorIs(t, writer.VerifyFiles(run), ErrInvalid)
		}
	}
}

func TestRestoredVersionsAreTheWrittenOnesWithAnyChangeBudget(t *testing.T) {
	const baseTimestamp, endTimestamp = 20, 120
	for seed := range uint64(300) {
		random, writer := rand.New(rand.NewPCG(seed, 0)), newTestWriter(t)
		var written []*rowblock.Record
		for commit := hlc.Timestamp(2); commit <= endTimestamp; commit++ {
			key := []string{"a", "b", "b", "b", "b\x00", "c", "d", "d"}[random.IntN(8)]
			written = append(written, []*rowblock.Record{makePut(key, commit), makeDelete(key, commit)}[random.IntN(4)/3])
		}
		base := slices.Clone(written[:baseTimestamp-1])
		slices.Reverse(base)
		slices.SortStableFunc(base, func(left, right *rowblock.Record) int { return bytes.Compare(left.Key, right.Key) })
		writer.writeHeldBase(allKeys, 1, baseTimestamp, base...)
		shuffled := slices.Clone(written)
		random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
		writer.writeChanges(allKeys, []hlc.Timestamp{10, 25, 40, 41, 70}, shuffled...)
		writer.writeChanges(allKeys, []hlc.Timestamp{30, 60, 90, endTimestamp}, shuffled...) // A new leader repeats some.
		_, err := writer.AddChangeFiles(0)
		require.NoError(t, err)
		timestamp := baseTimestamp + random.Uint64N(endTimestamp-baseTimestamp+1)
		for _, holdTimestamp := range []hlc.Timestamp{0, hlc.Timestamp(1 + random.Uint64N(timestamp))} {
			actual, _ := writer.restoreVersions(timestamp, RowQuery{HoldTimestamp: holdTimestamp, MaxChangeBytes: 1 + random.IntN(2000)})
			requireRestoredVersions(t, written[:timestamp-1], actual, holdTimestamp)
		}
	}
}
