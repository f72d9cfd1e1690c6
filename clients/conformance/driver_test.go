// Package conformance_test runs the same cases against every client, on clusters of real processes.
//
// The driver of a client in another language is a program that reads one request per line of JSON, makes that call, and writes one
// response. Bytes are Latin-1 text, and 64-bit integers are decimal strings.
package conformance_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

var driverCommand = flag.String("driver", "", "the command of the driver to test, instead of the Go client")

func TestMain(m *testing.M) { localtest.RunMain(m, cli.Run) }

type request struct {
	// Call is "connect" in the first request. goDriver.callMethod defines the others.
	Call            string      `json:"method"`
	Endpoints       []string    `json:"endpoints,omitempty"`
	TimeoutMs       int         `json:"timeout_ms,omitempty"`
	CutoffTimeoutMs int         `json:"cutoff_timeout_ms,omitempty"`
	Operations      []operation `json:"operations,omitempty"`
	// Key is the prefix of the span, for a method that takes one.
	Key  string   `json:"key"`
	Keys []string `json:"keys,omitempty"`
	Name string   `json:"name,omitempty"`
	// Timestamp is that of a read, or the one through which read_feed reads.
	Timestamp uint64 `json:"timestamp,string,omitempty"`
	Limit     int    `json:"limit,omitempty"`
	Reverse   bool   `json:"reverse"`
}

// operation is a call of a method of Batch.
type operation struct {
	Type  string `json:"type"`
	Key   string `json:"key"`
	Value string `json:"value"`
	// Number is a timestamp or a delta.
	Number int64 `json:"number,string"`
}

type response struct {
	// Error is empty, or a code such as "SEALED". Timestamp, Cutoff and PreconditionIndex are then its details.
	Error             string   `json:"error"`
	Message           string   `json:"message"`
	PreconditionIndex int      `json:"precondition_index"`
	Timestamp         uint64   `json:"timestamp,string"`
	Cutoff            uint64   `json:"cutoff,string"`
	PurgeID           string   `json:"purge_id"`
	AlreadyRun        bool     `json:"already_run"`
	Count             int64    `json:"count,string"`
	Rows              []*row   `json:"rows"`
	Names             []string `json:"names"`
	Events            []event  `json:"events"`
}

type row struct {
	Key       string `json:"key"`
	Value     string `json:"value"`
	Timestamp uint64 `json:"timestamp,string"`
}

// event has the start of a range delete's span as its Key, and the purge ID as its Value.
type event struct {
	Type string `json:"type"`
	row
}

// driver makes one call at a time. It reports its own failure as a response with the error "DRIVER".
type driver func(request) response

func startDriver(t *testing.T) driver {
	if *driverCommand == "" {
		return (&goDriver{t: t}).handleRequest
	}
	words := strings.Fields(*driverCommand)
	process := exec.CommandContext(t.Context(), words[0], words[1:]...)
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
	decoder.DisallowUnknownFields()
	return func(request request) (result response) {
		err := encoder.Encode(request)
		if err == nil {
			err = decoder.Decode(&result)
		}
		if err != nil {
			return response{Error: "DRIVER", Message: err.Error()}
		}
		return result
	}
}

// connectDriver sets timeouts that a busy machine does not reach.
func connectDriver(t *testing.T, endpoints ...string) driver {
	db := startDriver(t)
	db.requireSuccess(t, request{Call: "connect", Endpoints: endpoints, TimeoutMs: 180_000, CutoffTimeoutMs: 30_000})
	return db
}

func (db driver) requireSuccess(t *testing.T, request request) response {
	t.Helper()
	return db.requireError(t, "", request)
}

func (db driver) requireError(t *testing.T, expectedCode string, request request) response {
	t.Helper()
	result := db(request)
	require.Equal(t, expectedCode, result.Error, "%s: %s", request.Call, result.Message)
	return result
}

func (db driver) startCall(request request) <-chan response {
	result := make(chan response, 1)
	go func() { result <- db(request) }()
	return result
}

func (db driver) listKeys(t *testing.T, scan request) (keys []string) {
	t.Helper()
	scan.Call = "scan"
	for _, row := range db.requireSuccess(t, scan).Rows {
		keys = append(keys, row.Key)
	}
	return keys
}

func newWrite(operations ...operation) request {
	return request{Call: "write", Operations: operations}
}
func newPut(key, value string) operation { return operation{Type: "put", Key: key, Value: value} }
func newAdd(key string, delta int64) operation {
	return operation{Type: "add", Key: key, Number: delta}
}
func newRangeDelete(prefix string) operation { return operation{Type: "delete_range", Key: prefix} }
