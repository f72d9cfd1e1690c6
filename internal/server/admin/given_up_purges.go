package admin

import (
	"context"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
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
}

// WatchGivenUpPurges keeps server.givenUpPurges current until ctx ends, unless no recovery has given up a purge.
func (server *Server) WatchGivenUpPurges(ctx context.Context) {
	var previous givenUpCheck
	for len(server.Node.Directory.GetRecoveries()) > 0 {
		startTime := time.Now()
		check, err := server.checkGivenUpPurges(ctx, previous)
		if err == nil {
			previous = check
			server.givenUpPurges.Store(&check.unrepeated)
			if len(check.givenUp) == 0 {
				return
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
	if previous.givenUp == nil {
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
	return nil, len(server.Node.Directory.GetRecoveries()) == 0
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
