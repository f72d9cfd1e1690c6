package admin

import (
	"context"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

const (
	givenUpCheckInterval = 2 * time.Second
	// givenUpCheckSpacing is the least ratio of the wait after a check to its duration. Every node checks, so this bounds the directory's load.
	givenUpCheckSpacing = 10
)

// givenUpCheck is the result of one check of the purges that a recovery has given up.
type givenUpCheck struct {
	givenUp, unrepeated []*pb.Purge
	// undoneCount is the number of later purges that were undone before the check. Any further one may be a repetition.
	undoneCount int
	// sources were current before givenUp was listed.
	sources givenUpSources
}

// givenUpSources says whether the cluster can have given-up purges, and whether a ledger may still add some.
type givenUpSources struct{ isRecovered, isRestored, isRestoring, isSuccessionPending bool }

func (server *Server) getGivenUpSources() givenUpSources {
	backups := server.Node.Backups
	return givenUpSources{
		isRecovered: len(server.Node.Directory.GetRecoveries()) > 0, isRestored: backups.GetRestoreTimestamp() != 0,
		isRestoring: backups.IsRestoring(), isSuccessionPending: backups.IsSuccessionPending(),
	}
}

// WatchGivenUpPurges keeps server.givenUpPurges current until ctx ends. It reads the directory only while a purge is, or may become, given up.
func (server *Server) WatchGivenUpPurges(ctx context.Context) {
	var previous givenUpCheck
	for {
		startTime := time.Now()
		sources, err := backend.ReadOnLoop(ctx, server.Loop, server.getGivenUpSources)
		if sources != previous.sources || sources.isSuccessionPending {
			previous = givenUpCheck{}
		}
		switch {
		case err != nil:
		case sources.isRestoring:
			server.givenUpPurges.Store(nil)
		case !sources.isRecovered && !sources.isRestored:
			server.givenUpPurges.Store(new([]*pb.Purge))
		case sources != previous.sources || len(previous.givenUp) > 0:
			if check, err := server.checkGivenUpPurges(ctx, previous); err == nil {
				previous = check
				server.givenUpPurges.Store(&check.unrepeated)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(givenUpCheckInterval, givenUpCheckSpacing*time.Since(startTime)), time.Minute)):
		}
	}
}

func (server *Server) checkGivenUpPurges(ctx context.Context, previous givenUpCheck) (check givenUpCheck, _ error) {
	progress, err := guard.CallOnLoop(ctx, server.Loop, server.Node.Purges.Receipts.GetProgress)
	if err != nil {
		return check, err
	}
	catalog := server.NewPurgeCatalog()
	check.sources = previous.sources
	if previous.givenUp == nil {
		// GetProgress has updated the node's records. Those of a new successor lack the repository.
		if check.sources, err = backend.ReadOnLoop(ctx, server.Loop, server.getGivenUpSources); err != nil {
			return check, err
		}
		if err := server.ConfirmReceipts(ctx); err != nil {
			return check, err
		}
		previous.givenUp, err = catalog.ListGivenUp(ctx, progress)
		if err != nil || len(previous.givenUp) == 0 {
			return check, err
		}
		previous.unrepeated = previous.givenUp
	}
	check.givenUp = previous.givenUp
	check.undoneCount, err = catalog.CountUndone(ctx, hlc.Timestamp(check.givenUp[0].CommitTimestamp))
	if err != nil {
		return check, err
	}
	candidates := previous.unrepeated
	if check.undoneCount != previous.undoneCount {
		candidates = check.givenUp
	}
	for _, purge := range candidates {
		needsRepetition, err := catalog.NeedsRepetition(ctx, purge, progress)
		if err != nil {
			return check, err
		}
		if needsRepetition {
			check.unrepeated = append(check.unrepeated, purge)
		}
	}
	return check, nil
}

// GetGivenUpPurges returns the given-up purges whose rows may remain, oldest first. The caller must not change them.
func (server *Server) GetGivenUpPurges() (_ []*pb.Purge, isKnown bool) {
	if purges := server.givenUpPurges.Load(); purges != nil {
		return *purges, true
	}
	return nil, false
}

// ExcludeGivenUpPurges lowers an erasure watermark below the purges of GetGivenUpPurges, or to zero while those are unknown.
func (server *Server) ExcludeGivenUpPurges(watermark hlc.Timestamp) hlc.Timestamp {
	purges, isKnown := server.GetGivenUpPurges()
	switch {
	case !isKnown:
		return 0
	case len(purges) > 0:
		return min(watermark, hlc.Timestamp(purges[0].CommitTimestamp-1))
	}
	return watermark
}
