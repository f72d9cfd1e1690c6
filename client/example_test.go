package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/tuple"
)

func dialCluster() *client.Client {
	endpoints := strings.Split(os.Getenv("TIDEMARK_ENDPOINTS"), ",")
	// An overloaded test machine can exceed the default CutoffTimeout.
	return requireValue(client.Dial(context.Background(), client.Options{Endpoints: endpoints, CutoffTimeout: time.Minute}))
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// Store messages, and read a channel's newest ones.
func Example() {
	ctx, db := context.Background(), dialCluster()
	defer db.Close()

	for sequence, text := range []string{"hello", "lunch?", "at noon"} {
		requireValue(db.Put(ctx, tuple.MustPack(1, "general", sequence), []byte(text)))
	}
	channel := client.NewSpan(tuple.GetSpan(tuple.MustPack(1, "general")))
	page := requireValue(db.ScanPage(ctx, channel, client.ScanOptions{Limit: 2, Reverse: true}))
	for _, row := range page.Rows {
		fmt.Println(string(row.Value))
	}
	// Output:
	// at noon
	// lunch?
}

// Purge tenant 12, which leaves tenant 123 alone. The rows stay readable at the cutoff.
func ExampleClient_DeleteRange() {
	ctx, db := context.Background(), dialCluster()
	defer db.Close()
	purgedKey, otherKey := tuple.MustPack("12", "general", 1), tuple.MustPack("123", "general", 1)
	requireValue(db.Put(ctx, purgedKey, []byte("purged")))
	requireValue(db.Put(ctx, otherKey, []byte("kept")))

	purge := requireValue(db.DeleteRange(ctx, client.NewSpan(tuple.GetSpan(tuple.MustPack("12")))))

	fmt.Println("tenant 12:", requireValue(db.Get(ctx, purgedKey, client.ReadOptions{})).Found)
	fmt.Println("tenant 123:", requireValue(db.Get(ctx, otherKey, client.ReadOptions{})).Found)
	fmt.Println("tenant 12 at the cutoff:", requireValue(db.Get(ctx, purgedKey, client.ReadOptions{Timestamp: purge.Cutoff})).Found)
	// Output:
	// tenant 12: false
	// tenant 123: true
	// tenant 12 at the cutoff: true
}

// Purge a channel up to and including one message. The keys select the messages; a cutoff would also
// remove the third, which was written before the edit of the second.
func ExampleClient_DeleteRange_upToMessage() {
	ctx, db := context.Background(), dialCluster()
	defer db.Close()
	for sequence, text := range []string{"first", "secnod", "third"} {
		requireValue(db.Put(ctx, tuple.MustPack(5, "general", sequence), []byte(text)))
	}
	requireValue(db.Put(ctx, tuple.MustPack(5, "general", 1), []byte("second")))

	channel := client.NewSpan(tuple.GetSpan(tuple.MustPack(5, "general")))
	requireValue(db.DeleteRange(ctx, client.NewSpan(channel.Start, tuple.MustPack(5, "general", 2))))

	for row, err := range db.Scan(ctx, channel, client.ScanOptions{}).All() {
		fmt.Println(string(requireValue(row, err).Value))
	}
	// Output: third
}

// Purge the rows that were last written at or before one write.
func ExampleBatch_SetCutoff() {
	ctx, db := context.Background(), dialCluster()
	defer db.Close()
	requireValue(db.Put(ctx, tuple.MustPack(2, "general", 1), []byte("before")))
	tie := requireValue(db.Put(ctx, tuple.MustPack(2, "general", 2), []byte("at the cutoff")))
	requireValue(db.Put(ctx, tuple.MustPack(2, "general", 3), []byte("after")))

	channel := client.NewSpan(tuple.GetSpan(tuple.MustPack(2, "general")))
	var batch client.Batch
	batch.DeleteRange(channel)
	batch.SetCutoff(tie.CommitTimestamp)
	requireValue(db.Write(ctx, &batch))

	for row, err := range db.Scan(ctx, channel, client.ScanOptions{}).All() {
		fmt.Println(string(requireValue(row, err).Value))
	}
	// Output: after
}

// An edit that arrives after a purge does not recreate the message.
func ExampleBatch_RequireTimestamp() {
	ctx, db := context.Background(), dialCluster()
	defer db.Close()
	key := tuple.MustPack(3, "general", 1)
	original := requireValue(db.Put(ctx, key, []byte("helo")))
	requireValue(db.DeleteRange(ctx, client.NewSpan(tuple.GetSpan(tuple.MustPack(3)))))

	var edit client.Batch
	edit.RequireTimestamp(key, original.CommitTimestamp)
	edit.Put(key, []byte("hello"))
	_, err := db.Write(ctx, &edit)
	fmt.Println(errors.Is(err, client.ErrPreconditionFailed))
	// Output: true
}

// Load many rows from one goroutine, with one batch and one key buffer.
func ExampleClient_WriteAsync() {
	ctx, db := context.Background(), dialCluster()
	defer db.Close()
	prefix := tuple.MustPack(4, "imported")

	var pending sync.WaitGroup
	var batch client.Batch
	var key []byte
	for sequence := range uint64(2500) {
		key = tuple.AppendUint(append(key[:0], prefix...), sequence)
		batch.Reset()
		batch.Put(key, []byte("text"))
		pending.Add(1)
		db.WriteAsync(ctx, &batch, func(result client.WriteResult, err error) {
			requireValue(result, err)
			pending.Done()
		})
	}
	pending.Wait()

	rowCount := 0
	for row, err := range db.Scan(ctx, client.NewSpan(tuple.GetSpan(prefix)), client.ScanOptions{}).All() {
		requireValue(row, err)
		rowCount++
	}
	fmt.Println(rowCount)
	// Output: 2500
}
