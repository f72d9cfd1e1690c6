package lsm

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/manifest/manifestpb"
)

// ListTableNumbers returns the tables of the shard's last published checkpoint. It does no I/O.
func (engine *Engine) ListTableNumbers(shardID identity.ShardID) (numbers []uint64) {
	for _, reference := range engine.manifest.GetCheckpoint(uint64(shardID)).GetTables() {
		numbers = append(numbers, reference.Number)
	}
	return numbers
}

// ListTableNumbers is that method of the engine for the tree's shard.
func (tree *Tree) ListTableNumbers() []uint64 { return tree.engine.ListTableNumbers(tree.shardID) }

func (engine *Engine) hasSuspectTable(record *manifestpb.Checkpoint) bool {
	return slices.ContainsFunc(record.Tables, func(reference *manifestpb.Table) bool {
		return slices.Contains(engine.options.SuspectTableNumbers, reference.Number)
	})
}

// recoverSuspectTree is recoverTree for a tree that had a failed read before Open. An I/O error has then persisted, and counts as corruption.
func (engine *Engine) recoverSuspectTree(record *manifestpb.Checkpoint) (*Tree, error) {
	tree, err := engine.recoverTree(record)
	if err == nil {
		if err = tree.verifyTables(); err == nil {
			return tree, nil
		}
		engine.retireTree(tree.shardID)
		err = fmt.Errorf("recover shard %d: %w", record.ShardId, err)
	}
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return nil, err
}

// verifyTables makes one pass of the scrub, up to its first error.
func (tree *Tree) verifyTables() (err error) {
	view := tree.AcquireView()
	defer view.Release()
	var position ScrubPosition
	for isDone := false; !isDone && err == nil; {
		_, isDone, err = view.ScrubTable(&position, math.MaxInt)
	}
	return err
}
