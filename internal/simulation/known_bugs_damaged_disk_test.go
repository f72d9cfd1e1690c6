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
)

func TestDamagedDiskKeepsOtherPurgesErased(t *testing.T) {
	t.Parallel()
	for bugName, test := range map[string]struct {
		extension string
		damage    func(disk *memfs.FS, name string, offset int)
	}{
		"missing-held-table-reverts-receipts": {".table", func(disk *memfs.FS, name string, _ int) { replaceFile(disk, name, nil) }},
		"damaged-log-reverts-receipts":        {".log", func(disk *memfs.FS, name string, offset int) { disk.Corrupt(name, int64(offset)) }},
	} {
		t.Run(bugName, func(t *testing.T) {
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
			disk, value := damaged.copyDisk(), put.Mutations[0].Value[:len(marker{})]
			damaged.disk, damaged.isCorrupt = disk, true
			names := slices.DeleteFunc(disk.ListFiles(), func(name string) bool {
				return path.Ext(name) != test.extension || !bytes.Contains(disk.ReadFile(name), value)
			})
			require.NotEmpty(t, names)
			test.damage(disk, names[0], bytes.Index(disk.ReadFile(names[0]), value))
			scenario.runFor(10 * time.Second)
			scenario.requireErasure(receipt)
			assert.Equal(knownbug.ExpectFailure(t, bugName), expected, scenario.getErasureTime(receipt))
		})
	}
}
