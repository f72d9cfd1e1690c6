package statefile

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

type emptyMessage struct{}

func (emptyMessage) MarshalVT() ([]byte, error) { return nil, nil }
func (emptyMessage) UnmarshalVT([]byte) error   { return nil }

func TestWrittenMessageSurvivesAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		disk := memfs.New(rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, disk.MakeDirectory("data"))
		file := File{FS: disk, Path: "data/state", Magic: "TEST", Version: 1}
		require.NoError(t, file.WriteMessage(emptyMessage{}))
		disk.Crash()
		require.NoError(t, file.ReadMessage(emptyMessage{}))
	}
}
