// Command echo measures bare TCP round trips, as the reference for latencies on separate machines.
//
//	echo --listen HOST:PORT
//	echo --duration 1m HOST:PORT...
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	messageBytes = 400
	sendInterval = 10 * time.Millisecond
)

func main() {
	listenAddress := flag.String("listen", "", "serve on this address, instead of measuring")
	duration := flag.Duration("duration", time.Minute, "the measured time")
	flag.Parse()
	if *listenAddress != "" {
		listener, err := net.Listen("tcp", *listenAddress)
		if err != nil {
			log.Fatal(err)
		}
		log.Fatal(serveEchoes(listener))
	}
	if flag.NArg() == 0 {
		log.Fatal("expected --listen, or the address of at least one server")
	}
	var group errgroup.Group
	for _, address := range flag.Args() {
		group.Go(func() error {
			roundTrips, err := measureRoundTrips(address, max(1, int(*duration/sendInterval)))
			if err == nil {
				fmt.Println(address, formatPercentiles(roundTrips))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
}

func serveEchoes(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection) // The client reports a failure.
		}()
	}
}

// measureRoundTrips sends without waiting for replies, as the workload does, so a stall counts for every message that it delays.
func measureRoundTrips(address string, messageCount int) ([]time.Duration, error) {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	sendTimes := make(chan time.Time, messageCount)
	go func() {
		startTime, message := time.Now(), make([]byte, messageBytes)
		for index := range messageCount {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * sendInterval)))
			sendTimes <- time.Now()
			if _, err := connection.Write(message); err != nil {
				return // The read fails too.
			}
		}
	}()
	roundTrips, reply := make([]time.Duration, messageCount), make([]byte, messageBytes)
	for index := range roundTrips {
		if _, err := io.ReadFull(connection, reply); err != nil {
			return nil, fmt.Errorf("read reply %d from %s: %w", index, address, err)
		}
		roundTrips[index] = time.Since(<-sendTimes)
	}
	return roundTrips, nil
}

func formatPercentiles(roundTrips []time.Duration) string {
	slices.Sort(roundTrips)
	getMilliseconds := func(percent int) float64 { return roundTrips[(len(roundTrips)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, longest %.2f ms", getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}
