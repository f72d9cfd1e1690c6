package simulation

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The ledger has counted the files that one stream loses. Another stream has as many that it has yet to count.
func TestVerificationFailsWithoutTheCountedFilesAtTheEndOfAStream(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.backupTuning.CheckpointInterval = 1000
	source.restartWithSeparateStores()
	oldFiles := source.listDataFiles()
	source.runFor(1500 * time.Millisecond)
	files := maps.Clone(source.store.Files)
	newFiles := slices.DeleteFunc(source.listDataFiles(), func(name string) bool { return slices.Contains(oldFiles, name) })
	source.findLeadingMachine(firstShard).kill(time.Millisecond)
	source.runFor(5 * time.Second)
	for _, name := range source.listDataFiles() {
		if strings.HasPrefix(name, "changes/") {
			files[name] = source.store.Files[name]
		}
	}
	stream := path.Dir(newFiles[0])
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return path.Dir(name) == stream && name >= newFiles[0] })
	_, refusal := startBackupCluster(t, 2, files, source.world.GetWallTime()).tryVerify(0)
	assert.NotNil(t, refusal)
}
