package server

import (
	"context"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	givenUpCheckInterval = 2 * time.Second
	// givenUpCheckSpacing is the least ratio of the wait after a check to its duration. Every node checks, so this bounds the directory's load.
	givenUpCheckSpacing = 10
)

// watchGivenUpPurges keeps server.givenUpPurges current until each purge that a recovery has given up is repeated, or ctx ends.
func (server *Server) watchGivenUpPurges(ctx context.Context) {
	for len(server.node.Directory.GetRecoveries()) > 0 {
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
	progress, err := callOnLoop(ctx, server, server.node.Purges.GetProgress)
	if err != nil {
		return nil, err
	}
	catalog := server.newPurgeCatalog()
	candidates, isKnown := server.getGivenUpPurges()
	if !isKnown {
		err = server.confirmReceipts(ctx)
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

// getGivenUpPurges returns the given-up purges whose rows may remain, oldest first. The caller must not change them.
func (server *Server) getGivenUpPurges() (_ []*pb.Purge, isKnown bool) {
	if purges := server.givenUpPurges.Load(); purges != nil {
		return *purges, true
	}
	return nil, len(server.node.Directory.GetRecoveries()) == 0
}

// excludeGivenUpPurges lowers an erasure watermark below the purges of getGivenUpPurges, or to zero while those are unknown.
func (server *Server) excludeGivenUpPurges(watermark hlc.Timestamp) hlc.Timestamp {
	purges, isKnown := server.getGivenUpPurges()
	switch {
	case !isKnown:
		return 0
	case len(purges) > 0:
		return min(watermark, hlc.Timestamp(purges[0].CommitTimestamp-1))
	}
	return watermark
}
