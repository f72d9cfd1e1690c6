// Package searchindex keeps an in-memory full-text index in step with a span, through its change feed.
// An external index needs the same steps, and stores the resolved timestamp and the cluster ID with each commit.
package searchindex

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wilvane/tidemark/client"
)

type document struct {
	words []string
	// A range delete compares its own timestamp with timestamp, and its cutoff with origin.
	timestamp, origin client.Timestamp
}

// Index maps words to the keys of the rows that contain them. The zero value is empty. It is safe for concurrent use.
type Index struct {
	mutex      sync.Mutex
	documents  map[string]document
	keysByWord map[string]map[string]bool
	timestamp  client.Timestamp
}

// SearchWord returns the sorted keys of the rows that contain word at the returned timestamp, which is zero during a rebuild.
func (index *Index) SearchWord(word string) ([]string, client.Timestamp) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return slices.Sorted(maps.Keys(index.keysByWord[word])), index.timestamp
}

// FollowSpan updates the index until ctx ends or an error is final. It rebuilds the index if the feed cannot continue it.
func (index *Index) FollowSpan(ctx context.Context, cluster *client.Client, span client.Span) error {
	for {
		err := index.scanAndWatch(cluster.BindContext(ctx), cluster, span)
		needsRebuild := errors.Is(err, client.ErrBelowGCThreshold) || errors.Is(err, client.ErrClusterReplaced)
		if !needsRebuild || errors.Is(err, client.ErrTwoSuccessors) {
			return err
		}
	}
}

func (index *Index) scanAndWatch(ctx context.Context, cluster *client.Client, span client.Span) error {
	index.mutex.Lock()
	index.documents, index.keysByWord, index.timestamp = map[string]document{}, map[string]map[string]bool{}, 0
	index.mutex.Unlock()
	scanner := cluster.Scan(ctx, span, client.ScanOptions{})
	for row, err := range scanner.All() {
		if err != nil {
			return err
		}
		index.applyEvents(0, client.Event{Operation: client.OperationPut, Key: row.Key, Value: row.Value, Origin: row.Timestamp})
	}
	var pending []client.Event
	for event, err := range cluster.Watch(ctx, span, client.WatchOptions{From: scanner.GetReadTimestamp()}) {
		if err != nil {
			return err
		}
		if event.Operation != client.OperationResolved {
			pending = append(pending, event)
			continue
		}
		index.applyEvents(event.Timestamp, pending...)
		pending = slices.DeleteFunc(pending, func(applied client.Event) bool { return applied.Timestamp <= event.Timestamp })
	}
	return nil
}

// applyEvents applies those at or below resolved in one step, so that a search sees whole writes.
func (index *Index) applyEvents(resolved client.Timestamp, events ...client.Event) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.timestamp = resolved
	for _, event := range events {
		switch {
		case event.Timestamp > resolved:
		case event.Operation == client.OperationPut:
			index.putDocument(string(event.Key), document{strings.Fields(string(event.Value)), event.Timestamp, event.Origin})
		case event.Operation == client.OperationDelete:
			index.removeDocument(string(event.Key))
		case event.Operation == client.OperationDeleteRange:
			index.removeRange(event)
		}
	}
}

func (index *Index) putDocument(key string, added document) {
	index.removeDocument(key)
	index.documents[key] = added
	for _, word := range added.words {
		if index.keysByWord[word] == nil {
			index.keysByWord[strings.Clone(word)] = map[string]bool{}
		}
		index.keysByWord[word][key] = true
	}
}

func (index *Index) removeDocument(key string) {
	for _, word := range index.documents[key].words {
		delete(index.keysByWord[word], key)
		if len(index.keysByWord[word]) == 0 {
			delete(index.keysByWord, word)
		}
	}
	delete(index.documents, key)
}

// removeRange is a delete-by-query in an external index.
func (index *Index) removeRange(event client.Event) {
	for key, stored := range index.documents {
		isInSpan := key >= string(event.Span.Start) && (event.Span.UnboundedEnd || key < string(event.Span.End))
		if isInSpan && stored.timestamp < event.Timestamp && stored.origin <= event.Cutoff {
			index.removeDocument(key)
		}
	}
}
