// Command latency-floor measures the round trips and the fsync of one replicated write, and
// nothing else: client to leader, leader to four followers, a majority's fdatasync, and back.
// Each of the six roles is a process, and the syncs overwrite an existing file.
//
//	go run . DIRECTORY
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const (
	messageBytes  = 400
	fileBytes     = 4 << 20
	followerCount = 4
	duration      = 2 * time.Second
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// startChild runs this program in role, and returns a connection to it. It ends with the connection.
func startChild(role string) net.Conn {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	command := exec.Command(requireValue(os.Executable()), os.Args[1], role, listener.Addr().String())
	command.Stderr = os.Stderr
	requireValue(0, command.Start())
	return requireValue(listener.Accept())
}

// openLog returns a function that makes one message durable.
func openLog() func(message []byte) {
	file := requireValue(os.CreateTemp(os.Args[1], "log"))
	requireValue(0, os.Remove(file.Name()))
	for range fileBytes / 4096 {
		requireValue(file.Write(make([]byte, 4096)))
	}
	requireValue(0, file.Sync())
	var offset int64
	return func(message []byte) {
		requireValue(file.WriteAt(message, offset))
		requireValue(0, syscall.Fdatasync(int(file.Fd())))
		offset = (offset + messageBytes) % (fileBytes - messageBytes)
	}
}

func serveMessages(connection net.Conn, handle func(message []byte)) {
	message := make([]byte, messageBytes)
	for {
		if _, err := io.ReadFull(connection, message); err != nil {
			return
		}
		handle(message)
		if _, err := connection.Write([]byte{0}); err != nil {
			return
		}
	}
}

func runLeader(client net.Conn) {
	const queueLength = 1 << 16
	acknowledged, localQueue := make(chan int, queueLength), make(chan []byte, queueLength)
	go func() {
		syncMessage := openLog()
		for sequence := 1; ; sequence++ {
			syncMessage(<-localQueue)
			acknowledged <- sequence
		}
	}()
	var followers []net.Conn
	for range followerCount {
		follower := startChild("follower")
		followers = append(followers, follower)
		go func() {
			for sequence, reply := 1, make([]byte, 1); ; sequence++ {
				if _, err := follower.Read(reply); err != nil {
					return
				}
				acknowledged <- sequence
			}
		}()
	}
	sequence := 0
	serveMessages(client, func(message []byte) {
		sequence++
		localQueue <- slices.Clone(message)
		for _, follower := range followers {
			requireValue(follower.Write(message))
		}
		for count := 0; count <= followerCount/2; {
			if <-acknowledged == sequence {
				count++
			}
		}
	})
}

func runClient() {
	leader, message := startChild("leader"), make([]byte, messageBytes)
	measureWrite := func() time.Duration {
		startTime := time.Now()
		requireValue(leader.Write(message))
		requireValue(leader.Read(message[:1]))
		return time.Since(startTime)
	}
	measureWrite() // Waits for the files.
	var latencies []time.Duration
	for startTime := time.Now(); time.Since(startTime) < duration; {
		latencies = append(latencies, measureWrite())
	}
	slices.Sort(latencies)
	fmt.Printf("floor: p50 %v, p99 %v\n", latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}

func main() {
	switch {
	case len(os.Args) == 2:
		runClient()
	case len(os.Args) == 4 && os.Args[2] == "leader":
		runLeader(requireValue(net.Dial("tcp", os.Args[3])))
	case len(os.Args) == 4:
		serveMessages(requireValue(net.Dial("tcp", os.Args[3])), openLog())
	default:
		log.Fatal("usage: latency-floor DIRECTORY")
	}
}
