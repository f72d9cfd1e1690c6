package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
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

// printedTuplePattern matches a tuple as describeSpan prints it.
var printedTuplePattern = regexp.MustCompile(`^\s*(?:tuple\s*)?\((.*)\)\s*$`)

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
	if len(purges) == 0 && err == nil { // A receipt may still be in its shard.
		if err = console.server.confirmReceipts(ctx); err == nil {
			purges, err = console.server.searchPurges(ctx, query)
		}
	}
	if err != nil { // The page takes this status for a failure of the directory, and any other for one of this node.
		http.Error(writer, err.Error(), http.StatusBadGateway)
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
	purgeID := strings.ToLower(strings.TrimSpace(query))
	if _, isID := shardpb.ParsePurgeID(purgeID); isID && err == nil {
		identified, err = catalog.FindByID(ctx, purgeID)
	}
	if err != nil {
		return nil, err
	}
	spans := []keyspan.Span{keyspan.FromPrefix([]byte(query))}
	elements := query
	if match := printedTuplePattern.FindStringSubmatch(query); match != nil {
		elements = match[1]
	}
	if key, err := tuple.ParseKey(elements); err == nil {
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
	if err := server.describeErasure(ctx, found...); err != nil {
		return nil, err
	}
	return found, server.addErasureTimes(ctx, found)
}
