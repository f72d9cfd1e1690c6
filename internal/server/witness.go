package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/wilvane/tidemark/internal/raftlog"
)

// witnessCheckInterval is how long a removed witness stays missing.
const witnessCheckInterval = time.Second

// openWitness returns nil if the machine cannot hold a witness. A witness that exists but cannot
// be updated is an error: it would later match an old copy of the disk.
func openWitness(ctx context.Context, path string, logger *slog.Logger) (raftlog.Witness, error) {
	witness, err := raftlog.OpenFileWitness(path)
	if err == nil {
		go watchWitness(ctx, witness, logger.With("path", path))
		return witness, nil
	}
	if info, statError := os.Lstat(path); statError == nil && info.Size() > 0 && !errors.Is(err, raftlog.ErrWitnessNotInMemory) {
		return nil, fmt.Errorf("%w; removing that file is safe", err)
	}
	logger.Warn("a restart of this process counts as a reboot, which can delay recovery", "error", err)
	return nil, nil
}

// watchWitness restores the witness's file until ctx ends. It logs the first of consecutive failures.
func watchWitness(ctx context.Context, witness *raftlog.FileWitness, logger *slog.Logger) {
	ticker := time.NewTicker(witnessCheckInterval)
	defer ticker.Stop()
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		wasMissing, err := witness.RestoreFile()
		if err != nil && !hasFailed {
			logger.Warn("the witness was removed; until it can be created again, a process restart counts as a reboot", "error", err)
		} else if err == nil && wasMissing {
			logger.Warn("the witness was removed, and has been created again; exclude it from the cleanup of " + raftlog.WitnessDirectory)
		}
		hasFailed = err != nil
	}
}
