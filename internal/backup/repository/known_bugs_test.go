package repository

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/rowblock"
)

const smallChangeBudgetBytes = 256 << 10

// meteredStore counts the bytes that are read: all of them, and the most of one call of RunConcurrently.
type meteredStore struct {
	objectstore.Store
	readBytes, maxBatchBytes int
}

func (store *meteredStore) ReadFile(name string, offset, byteCount int64) ([]byte, error) {
	data, err := store.Store.ReadFile(name, offset, byteCount)
	store.readBytes += len(data)
	return data, err
}

func (store *meteredStore) RunConcurrently(count int, operation func(index int) error) error {
	previousBytes := store.readBytes
	err := store.Store.RunConcurrently(count, operation)
	store.maxBatchBytes = max(store.maxBatchBytes, store.readBytes-previousBytes)
	return err
}

// writeChangeFiles returns a repository with an empty base and fileCount change files, which have 64 KiB each and cycle through keyCount keys.
func writeChangeFiles(t *testing.T, fileCount, keyCount int) (_ *testWriter, _ *meteredStore, endTimestamp uint64) {
	const versionsPerFile, valueBytes = 16, 4 << 10
	writer, random, bounds := newTestWriter(t), rand.NewChaCha8([32]byte{}), []hlc.Timestamp{1}
	writer.writeBase(allKeys, 1)
	var changes []*rowblock.Record
	for index := range fileCount * versionsPerFile {
		change := makePut(fmt.Sprintf("%05d", index%keyCount), hlc.Timestamp(2+index))
		change.Value = make([]byte, valueBytes)
		_, _ = random.Read(change.Value)
		if changes = append(changes, change); len(changes)%versionsPerFile == 0 {
			bounds = append(bounds, change.Commit)
		}
	}
	writer.writeChanges(allKeys, bounds, changes...)
	_, err := writer.AddChangeFiles(0)
	require.NoError(t, err)
	metered := &meteredStore{Store: writer.store}
	writer.store = metered
	return writer, metered, uint64(bounds[fileCount])
}

func (writer *testWriter) openFirstPart(timestamp uint64) *RowReader {
	plan, failure := MakePlan(writer.State.Catalog, &pb.RestoreSource{Timestamp: timestamp})
	require.Nil(writer, failure)
	reader, err := writer.OpenRows(RowQuery{Part: plan.Parts[0], MaxChangeBytes: smallChangeBudgetBytes})
	require.NoError(writer, err)
	return reader
}

func TestVersionsOfOneKeyStayWithinTheChangeBudget(t *testing.T) {
	measureKeptBytes := func(keyCount int) (keptBytes int) {
		writer, _, endTimestamp := writeChangeFiles(t, 64, keyCount)
		for _, change := range writer.openFirstPart(endTimestamp).changes {
			keptBytes += len(change.Value)
		}
		return keptBytes
	}
	require.Less(t, measureKeptBytes(1000), 2*smallChangeBudgetBytes)
	assert.Less(knownbug.ExpectFailure(t, "restore-hot-key-memory"), measureKeptBytes(1), 2*smallChangeBudgetBytes)
}

func TestConcurrentDownloadsOfChangesStayWithinTheChangeBudget(t *testing.T) {
	writer, metered, endTimestamp := writeChangeFiles(t, 64, 1000)
	writer.openFirstPart(endTimestamp)
	assert.Less(knownbug.ExpectFailure(t, "restore-exceeds-memory"), metered.maxBatchBytes, 4*smallChangeBudgetBytes)
}

func TestBytesThatARestoreReadsAreLinearInTheChanges(t *testing.T) {
	measureReadBytes := func(fileCount int) int {
		writer, metered, endTimestamp := writeChangeFiles(t, fileCount, 1<<16)
		_, err := writer.describeVersions(endTimestamp, RowQuery{MaxChangeBytes: smallChangeBudgetBytes})
		require.NoError(t, err)
		return metered.readBytes
	}
	assert.Less(knownbug.ExpectFailure(t, "restore-time-quadratic"), measureReadBytes(80), 30*measureReadBytes(8))
}
