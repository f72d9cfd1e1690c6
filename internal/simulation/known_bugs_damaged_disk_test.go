package simulation

import (
	"bytes"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/raftlog"
)

func TestDamagedDiskKeepsOtherPurgesErased(t *testing.T) {
	t.Parallel()
	corruptByte := func(disk *memfs.FS, name string, offset int) { disk.Corrupt(name, int64(offset)) }
	for name, test := range map[string]struct {
		extension string
		damage    func(disk *memfs.FS, name string, offset int)
		// losesWitness is the open bug.
		losesWitness bool
	}{
		"missing table":              {".table", func(disk *memfs.FS, name string, _ int) { replaceFile(disk, name, nil) }, false},
		"damaged log":                {".log", corruptByte, false},
		"damaged log after a reboot": {".log", corruptByte, true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := startScenario(t, 1, configureHeldNeighbor)
			scenario.holdFirstShard()
			damaged, put := scenario.machines[4], scenario.makePut(2)
			require.Nil(t, scenario.tryWrite(put))
			receipt := scenario.purgeKeys(7, 8)
			receipt.Id = "purge"
			scenario.requireErasure(receipt)
			expected := scenario.getErasureTime(receipt)
			if test.extension == ".log" {
				put = scenario.makePut(9)
				require.Nil(t, scenario.tryWrite(put))
				scenario.putEveryKey() // A later batch shows that the damaged one was synced.
				scenario.runFor(50 * time.Millisecond)
			}

			scenario.damaged[damaged.id] = true
			damaged.kill(time.Millisecond)
			var reporter assert.TestingT = t
			if test.losesWitness {
				damaged.witness, reporter = new(raftlog.MemoryWitness), knownbug.ExpectFailure(t, "damaged-log-reverts-receipts")
			}
			disk, value := damaged.copyDisk(), put.Mutations[0].Value[:len(marker{})]
			damaged.disk, damaged.isCorrupt = disk, true
			names := slices.DeleteFunc(disk.ListFiles(), func(name string) bool {
				return path.Ext(name) != test.extension || !bytes.Contains(disk.ReadFile(name), value)
			})
			require.NotEmpty(t, names)
			test.damage(disk, names[0], bytes.Index(disk.ReadFile(names[0]), value))
			scenario.runFor(10 * time.Second)
			scenario.requireErasure(receipt)
			assert.Equal(reporter, expected, scenario.getErasureTime(receipt))
		})
	}
}
