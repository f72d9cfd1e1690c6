// Command clientstart starts many clients at once, and prints how long each takes until its first put has succeeded.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/tuple"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7420", "the addresses of a cluster without TLS, separated by commas")
	clientCount := flag.Int("clients", 100, "the number of clients")
	tenantCount := flag.Int64("tenants", 60_000, "each client writes below a random one of so many integers")
	flag.Parse()
	if *clientCount < 1 || *tenantCount < 1 {
		log.Fatalf("-clients is %d and -tenants is %d, expected at least 1", *clientCount, *tenantCount)
	}
	dialTimes, putTimes := make([]time.Duration, *clientCount), make([]time.Duration, *clientCount)
	group, ctx := errgroup.WithContext(context.Background())
	startTime := time.Now()
	for index := range *clientCount {
		group.Go(func() error {
			started, err := client.Dial(ctx, client.Options{Endpoints: strings.Split(*endpoints, ",")})
			if err != nil {
				return err
			}
			dialTimes[index] = time.Since(startTime)
			_, err = started.Put(ctx, tuple.MustPack(1+rand.Int64N(*tenantCount), "clientstart"), nil)
			putTimes[index] = time.Since(startTime)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	printTimes("Dial", dialTimes)
	printTimes("Dial and put", putTimes)
}

func printTimes(name string, times []time.Duration) {
	slices.Sort(times)
	getMilliseconds := func(percentile int) int64 { return times[(len(times)-1)*percentile/100].Milliseconds() }
	fmt.Printf("%s: p50 %d ms, p99 %d ms, longest %d ms\n", name, getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}
