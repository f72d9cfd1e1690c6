package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/tuple"
)

const (
	searchTimeout     = 10 * time.Second
	searchResultCount = 100
)

// servePurgeSearch lists the purges that match the parameter "query".
func (console *console) servePurgeSearch(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query().Get("query")
	if query == "" || len(query) > pb.MaxKeyBytes {
		http.Error(writer, fmt.Sprintf("query has %d bytes, expected 1 to %d", len(query), pb.MaxKeyBytes), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), searchTimeout)
	defer cancel()
	purges, err := console.server.searchPurges(ctx, query)
	if err != nil {
		writeConsoleResponse(writer, nil, err)
		return
	}
	encoded, err := json.Marshal(describePurges(purges, searchResultCount))
	writeConsoleResponse(writer, encoded, err)
}

// searchPurges returns the purges whose name or ID is query and then, newest first, those that overlap query as a key prefix or a tuple.
func (server *Server) searchPurges(ctx context.Context, query string) (found []*pb.Purge, err error) {
	catalog := server.newPurgeCatalog()
	var identified *pb.Purge
	named, err := catalog.FindByName(ctx, query)
	if _, isID := shardpb.ParsePurgeID(query); isID && err == nil {
		identified, err = catalog.FindByID(ctx, query)
	}
	if err != nil {
		return nil, err
	}
	spans := []keyspan.Span{keyspan.FromPrefix([]byte(query))}
	if key, err := tuple.ParseKey(query); err == nil {
		start, end := tuple.GetSpan(key)
		spans = append(spans, keyspan.Span{Start: start, End: end})
	}
	var overlapping []*pb.Purge
	for _, span := range spans {
		page, err := catalog.List(ctx, &pb.ListPurgesRequest{Span: pb.NewSpan(span), Limit: searchResultCount + 1})
		if err != nil {
			return nil, err
		}
		overlapping = append(overlapping, page.Purges...)
	}
	slices.SortFunc(overlapping, func(left, right *pb.Purge) int { return cmp.Compare(right.Id, left.Id) })
	for _, purge := range append([]*pb.Purge{named, identified}, overlapping...) {
		if purge != nil && !slices.ContainsFunc(found, func(earlier *pb.Purge) bool { return earlier.Id == purge.Id }) {
			found = append(found, purge)
		}
	}
	return found, server.describeErasure(ctx, found...)
}
