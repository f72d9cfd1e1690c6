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

// installUnownedSegment returns a function that opens a log of format version 1 as the given node.
func installUnownedSegment(t *testing.T) (*harness, func(node identity.NodeID, isRequired bool) error) {
	data, err := os.ReadFile(filepath.Join("testdata", "v1", goldenName))
	require.NoError(t, err)
	harness := newHarness(t, 1)
	installFile(t, harness.disk, testDirectory+"/"+goldenName, data)
	return harness, func(node identity.NodeID, isRequired bool) error {
		return harness.openAs(identity.Ownership{Owner: identity.Owner{ClusterID: 7, NodeID: node}, IsRequired: isRequired})
	}
}

func (harness *harness) openAs(ownership identity.Ownership) error {
	process := harness.world.StartProcess()
	defer process.Kill()
	_, err := Open(Options{
		FS: harness.disk, Directory: testDirectory, Loop: process, Executor: process, Random: harness.world.NewRandom(), Ownership: ownership,
	})
	return err
}

func TestSegmentWithoutAnOwnerIsAcceptedOnlyAtTheUpgrade(t *testing.T) {
	_, openLog := installUnownedSegment(t)
	require.ErrorContains(t, openLog(7, true), "names no owner")
	require.NoError(t, openLog(7, false))
	require.NoError(t, openLog(7, true), "the new segment continues the old one")
}

func TestUpgradeRefusesASegmentOfAnotherNode(t *testing.T) {
	_, openLog := installUnownedSegment(t)
	require.ErrorContains(t, openLog(8, false), "it holds a replica of node 7, expected node 8")
	require.NoError(t, openLog(7, false), "the refusal has changed the log")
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
