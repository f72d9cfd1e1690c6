package raftlog

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/identity"
)

func TestSegmentWithoutAnOwnerIsAcceptedOnlyAtTheUpgrade(t *testing.T) {
	data, err := os.ReadFile(filepath.Join("testdata", "v1", goldenName))
	require.NoError(t, err)
	harness := newHarness(t, 1)
	installFile(t, harness.disk, testDirectory+"/"+goldenName, data)
	open := func(isRequired bool) error {
		process := harness.world.StartProcess()
		defer process.Kill()
		_, err := Open(Options{
			FS: harness.disk, Directory: testDirectory, Loop: process, Executor: process, Random: harness.world.NewRandom(),
			Ownership: identity.Ownership{Owner: identity.Owner{ClusterID: 7, NodeID: 3}, IsRequired: isRequired},
		})
		return err
	}
	require.ErrorContains(t, open(true), "names no owner")
	require.NoError(t, open(false))
	require.NoError(t, open(true), "the new segment continues the old one")
}

func TestWitnessOfAnotherBootIsEmpty(t *testing.T) {
	path := filepath.Join(WitnessDirectory, fmt.Sprintf("tidemark-test-boot-%d.witness", os.Getpid()))
	t.Cleanup(func() { require.NoError(t, os.Remove(path)) })
	loadAndStore := func() uint64 {
		witness, err := OpenFileWitness(path)
		require.NoError(t, err)
		_, sequence := witness.Load()
		witness.Store(1, 42)
		require.NoError(t, witness.Close())
		return sequence
	}
	require.Zero(t, loadAndStore())
	require.EqualValues(t, 42, loadAndStore())
	require.NoError(t, os.Truncate(path, 16))
	require.EqualValues(t, 42, loadAndStore(), "an earlier release stored no boot ID")

	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(stored[:16], bytes.Repeat([]byte{'0'}, 37)...), 0o600))
	require.Zero(t, loadAndStore())
	require.EqualValues(t, 42, loadAndStore())
}
