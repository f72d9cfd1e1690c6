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

// WatchGivenUpPurges keeps server.givenUpPurges current until each purge that a recovery has given up is repeated, or ctx ends.
func (server *Server) WatchGivenUpPurges(ctx context.Context) {
	for len(server.Node.Directory.GetRecoveries()) > 0 {
		startTime := time.Now()
		purges, err := server.listUnrepeatedPurges(ctx)
		if err == nil {
			server.givenUpPurges.Store(&purges)
			if len(purges) == 0 {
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

func (server *Server) listUnrepeatedPurges(ctx context.Context) (unrepeated []*pb.Purge, _ error) {
	progress, err := guard.CallOnLoop(ctx, server.Loop, server.Node.Purges.GetProgress)
	if err != nil {
		return nil, err
	}
	catalog := server.NewPurgeCatalog()
	candidates, isKnown := server.GetGivenUpPurges()
	if !isKnown {
		err = server.ConfirmReceipts(ctx)
		if err == nil {
			candidates, err = catalog.ListGivenUp(ctx, progress)
		}
	}
	for _, purge := range candidates {
		needsRepetition, err := catalog.NeedsRepetition(ctx, purge, progress)
		if err != nil {
			return nil, err
		}
		if needsRepetition {
			unrepeated = append(unrepeated, purge)
		}
	}
	return unrepeated, err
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
