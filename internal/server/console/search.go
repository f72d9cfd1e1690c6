package console

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/status"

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

// namePattern matches a query that is not clearly a key prefix or a tuple: it has a letter, no comma, and no final separator.
var namePattern = regexp.MustCompile(`^[^,]*\pL([^,]*\pN)?\s*$`)

type consoleSearchResult struct {
	*consolePurgeList
	// IsIdentified is set if the query is the name or ID of the first row.
	IsIdentified bool `json:"is_identified"`
}

// servePurgeSearch lists the purges that match the parameter "query".
func (console *console) servePurgeSearch(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query().Get("query")
	if query == "" || len(query) > pb.MaxKeyBytes {
		http.Error(writer, fmt.Sprintf("query has %d bytes, expected 1 to %d", len(query), pb.MaxKeyBytes), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), searchTimeout)
	defer cancel()
	purges, err := console.searchPurges(ctx, query)
	// The page shows the text of this status, and takes any other for a failure of this node.
	const failureStatus = http.StatusBadGateway
	if len(purges) == 0 && err == nil { // A receipt may still be in its shard.
		if err := console.server.ConfirmReceipts(ctx); err != nil {
			http.Error(writer, status.Convert(err).Message(), failureStatus)
			return
		}
		purges, err = console.searchPurges(ctx, query)
	}
	if err != nil {
		http.Error(writer, "The directory or a shard of receipts does not answer.", failureStatus)
		return
	}
	isIdentified := len(purges) > 0 && (purges[0].Name == query || purges[0].Name == strings.TrimSpace(query) ||
		strings.EqualFold(purges[0].Id, strings.TrimSpace(query)))
	encoded, err := json.Marshal(consoleSearchResult{console.describePurges(purges, searchResultCount), isIdentified})
	writeConsoleResponse(writer, encoded, err)
}

// searchPurges returns the purges whose name or ID is query and then, newest first, those that overlap query as a key prefix or a tuple.
func (console *console) searchPurges(ctx context.Context, query string) (found []*pb.Purge, err error) {
	catalog := console.server.NewPurgeCatalog()
	var identified *pb.Purge
	named, err := catalog.FindByName(ctx, query)
	if trimmed := strings.TrimSpace(query); named == nil && err == nil && trimmed != query {
		named, err = catalog.FindByName(ctx, trimmed)
	}
	purgeID := strings.ToLower(strings.TrimSpace(query))
	if _, isID := shardpb.ParsePurgeID(purgeID); isID && err == nil {
		identified, err = catalog.FindByID(ctx, purgeID)
	}
	if err != nil {
		return nil, err
	}
	var overlapping []*pb.Purge
	for _, span := range parseSearchSpans(query) {
		request := &pb.ListPurgesRequest{Span: pb.NewSpan(span), Limit: searchResultCount + 1}
		for maxCount := len(overlapping) + searchResultCount; len(overlapping) <= maxCount; {
			page, err := catalog.List(ctx, request)
			if err != nil {
				return nil, err
			}
			if namePattern.MatchString(query) { // A name that never ran must not find the receipt of a purge of all keys.
				page.Purges = slices.DeleteFunc(page.Purges, func(purge *pb.Purge) bool { return !mentionsPrefix(purge, span.Start) })
			}
			overlapping = append(overlapping, page.Purges...)
			if page.NextPageToken == "" {
				break
			}
			request.PageToken, request.Limit = page.NextPageToken, math.MaxUint32
		}
	}
	slices.SortFunc(overlapping, func(left, right *pb.Purge) int { return cmp.Compare(right.Id, left.Id) })
	for _, purge := range append([]*pb.Purge{named, identified}, overlapping...) {
		if purge != nil && len(found) <= searchResultCount && !slices.ContainsFunc(found, func(earlier *pb.Purge) bool { return earlier.Id == purge.Id }) {
			found = append(found, purge)
		}
	}
	if err := console.server.DescribeErasure(ctx, found...); err != nil {
		return nil, err
	}
	return found, console.addErasureTimes(ctx, found)
}

// parseSearchSpans returns the spans that query can mean.
func parseSearchSpans(query string) []keyspan.Span {
	prefix := cmp.Or(strings.TrimSpace(query), query)
	if unquoted, _ := strconv.Unquote(strings.TrimPrefix(prefix, "prefix ")); unquoted != "" {
		prefix = unquoted
	}
	spans := []keyspan.Span{keyspan.FromPrefix([]byte(prefix))}
	elements := query
	if match := printedTuplePattern.FindStringSubmatch(query); match != nil {
		elements = match[1]
	}
	if key, err := tuple.ParseKey(elements); err == nil {
		start, end := tuple.GetSpan(key)
		spans = append(spans, keyspan.Span{Start: start, End: end})
	}
	return spans
}

// mentionsPrefix reports whether prefix begins a key of purge or the start of one of its spans, or extends such a start.
func mentionsPrefix(purge *pb.Purge, prefix []byte) bool {
	return slices.ContainsFunc(purge.Keys, func(key []byte) bool { return bytes.HasPrefix(key, prefix) }) ||
		slices.ContainsFunc(purge.Spans, func(span *pb.Span) bool {
			return len(span.Start) > 0 && (bytes.HasPrefix(span.Start, prefix) || bytes.HasPrefix(prefix, span.Start))
		})
}
