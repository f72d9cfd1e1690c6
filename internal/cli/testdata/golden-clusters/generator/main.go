// Command generator runs a cluster of BINARY in DIRECTORY, kills it, and writes its files and its
// answers to ARCHIVE. scripts/create-golden-cluster builds it within the source tree of that binary.
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
)

// basePort lies below the random ports of local clusters.
const basePort = 23910

// expectations is the goldenCluster of golden_cluster_test.go.
type expectations struct {
	BasePort       int            `json:"base_port"`
	NodeIDs        []uint32       `json:"node_ids"`
	ShardStarts    []string       `json:"shard_starts"`
	Commands       []command      `json:"commands"`
	Writes         []write        `json:"writes"`
	Counters       map[string]int `json:"counters"`
	ErasedCommit   string         `json:"erased_commit"`
	HoldTimestamp  uint64         `json:"hold_timestamp,string"`
	HoldExpiration uint64         `json:"hold_expiration,string"`
	LegalHolds     []string       `json:"legal_holds"`
}

type command struct {
	Arguments []string       `json:"arguments"`
	Input     string         `json:"input,omitempty"`
	Expected  map[string]any `json:"expected"`
}

type write struct {
	Request  []byte `json:"request"`
	Response []byte `json:"response"`
}

type generator struct {
	binary   string
	cluster  *local.Cluster
	keyValue pb.KeyValueClient
	expected expectations
}

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

// reservePorts takes the lock of reserveGoldenCluster, whose tests use the same ports.
func reservePorts() net.Listener {
	for deadline := time.Now().Add(10 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if lock, err := net.Listen("unix", "@tidemark-golden-cluster"); err == nil || time.Now().After(deadline) {
			return requireValue(lock, err)
		}
	}
}

func main() {
	binary, directory, archivePath := os.Args[1], os.Args[2], os.Args[3]
	defer reservePorts().Close()
	ctx := context.Background()
	generator := &generator{binary: binary, expected: expectations{BasePort: basePort + 1, Counters: map[string]int{}}}
	options := local.Options{
		Directory: directory, Command: []string{binary}, NodeCount: 6, BasePort: basePort, MemoryBytes: 6 * 64 << 20,
		SplitKeys: [][]byte{[]byte("row/300"), []byte("s")},
		Settings:  []string{"--history=2s", "--erasure-deadline=20s", "--disable-balancing=true"},
	}
	generator.cluster = requireValue(local.Start(ctx, options))
	generator.writeErasedPurge()
	checkError(generator.cluster.Kill())

	options.Settings = []string{"--history=1000w", "--erasure-deadline=1001w"}
	generator.cluster = requireValue(local.Open(options))
	nodes := generator.cluster.Nodes[1:]
	checkError(generator.cluster.RemoveWitness(nodes[1])) // Its replicas log rejoins.
	checkError(generator.cluster.StartNodes(ctx, nodes...))
	checkError(generator.cluster.WaitUntilAvailable(ctx))
	connection := requireValue(nodes[0].Dial())
	generator.keyValue = pb.NewKeyValueClient(connection)

	generator.writeEveryKind(1)
	// A split writes a checkpoint. The parts of the second one share a table of the first.
	for _, key := range []string{"row/100", "row/160", "row/600"} {
		generator.runCommand("", "shard", "split", key)
	}
	time.Sleep(2 * time.Second)
	generator.writeEveryKind(2)
	if exec.Command(binary, "limit", "--help").Run() == nil { // Merges and rate limits begin with format version 7.
		generator.writeMergeAndLimit()
	}
	if exec.Command(binary, "retention", "--help").Run() == nil { // These begin with cluster version 3.
		generator.writePoliciesAndComputedRows()
		if generator.runCommand("", "upgrade", "status")["cluster_version"].(float64) >= 5 {
			generator.writeCheckpointOfVersion5()
		}
	}
	generator.writeSettings(pb.NewPurgesClient(connection))
	generator.recordCommand([]string{"rows"}, "", "scan", "--prefix", "row/")
	generator.recordCommand([]string{"seals"}, "", "seal", "list")
	generator.killDuringSplit(nodes, "row/800")
	generator.expected.ShardStarts = append(generator.expected.ShardStarts, "", "row/100", "row/160", "row/300", "row/600", "row/800", "s")
	checkError(generator.cluster.RemoveWitnesses())
	generator.writeArchive(nodes, filepath.Join(directory, "archive"), archivePath)
}

// runCommand returns the command's JSON output, or nil if that is not an object.
func (generator *generator) runCommand(input string, arguments ...string) (output map[string]any) {
	endpoints := strings.Join(generator.cluster.GetEndpoints()[1:], ",")
	process := exec.Command(generator.binary, slices.Concat(arguments, []string{"--endpoints", endpoints, "--output", "json"})...)
	process.Stdin, process.Stderr = strings.NewReader(input), os.Stderr
	_ = json.Unmarshal(requireValue(process.Output()), &output)
	return output
}

// recordCommand runs a command that must print the same fields whenever it runs again.
func (generator *generator) recordCommand(fields []string, input string, arguments ...string) map[string]any {
	output, expected := generator.runCommand(input, arguments...), map[string]any{}
	for _, field := range fields {
		if expected[field] = output[field]; expected[field] == nil {
			log.Panicf("the output of %q has no field %q: %v", arguments, field, output)
		}
	}
	generator.expected.Commands = append(generator.expected.Commands, command{arguments, input, expected})
	return output
}

// recordCommit records the rows at a write's commit timestamp, and its receipt.
func (generator *generator) recordCommit(output map[string]any) (commitTimestamp string) {
	commitTimestamp = output["commit_timestamp"].(string)
	generator.recordCommand([]string{"rows"}, "", "scan", "--prefix", "row/", "--at", commitTimestamp)
	if purgeID, _ := output["purge_id"].(string); purgeID != "" {
		time.Sleep(500 * time.Millisecond)
		generator.recordReceipt(purgeID)
	}
	return commitTimestamp
}

func (generator *generator) recordReceipt(purge string) {
	generator.recordCommand([]string{"purge_id", "name", "spans", "cutoff", "commit_timestamp", "state"}, "", "purge", "status", purge)
}

// writeErasedPurge also moves every replica of node 1 to node 6, and leaves advance_gc entries in the log.
func (generator *generator) writeErasedPurge() {
	generator.runCommand("", "purge", "settings", "--receipt-retention", "5000w", "--max-size", "3GiB", "--max-shards", "17")
	generator.expected.ErasedCommit = generator.runCommand("", "put", "row/erased/1", "erased")["commit_timestamp"].(string)
	generator.runCommand("", "put", "row/moved", "sent in a snapshot")
	generator.recordCommand(writeFields, "", "delete-range", "--prefix", "row/erased/", "--name", "erased-purge", "--yes")
	generator.runCommand("", "purge", "wait", "erased-purge", "--timeout", "2m")
	generator.recordReceipt("erased-purge")
	generator.runCommand("", "node", "decommission", "1")
}

var writeFields = []string{"commit_timestamp", "cutoff", "purge_id"}

func (generator *generator) writeEveryKind(round int) {
	runWrite := func(arguments ...string) string {
		return generator.recordCommit(generator.runCommand("", arguments...))
	}
	formatKey := func(index int) string { return fmt.Sprintf("row/%03d", index) }
	putRows := func(step int) string {
		var lines strings.Builder
		for index := 0; index < 1000; index += step {
			fmt.Fprintf(&lines, `{"op": "put", "key": %q, "value": "round %d, step %d"}`+"\n", formatKey(index), round, step)
		}
		return generator.recordCommit(generator.runCommand(lines.String(), "batch", "-"))
	}
	suffix := strconv.Itoa(round)
	cutoff := putRows(20 * round)
	putRows(70 * round)
	runWrite("delete", formatKey(20*round))
	runWrite("put", "row/compressed/"+suffix, strings.Repeat("a compressed entry ", 70))
	runWrite("put", "row/erased/"+suffix, "after the purge", "--if-absent")
	runWrite("delete-range", "--start", formatKey(640+60*round), "--end", formatKey(690+60*round), "--yes")
	generator.recordCommit(generator.recordCommand(writeFields, "",
		"delete-range", "--start", formatKey(150+50*round), "--end", "row/450", "--cutoff", cutoff, "--name", "purge-"+suffix, "--yes"))
	batch := fmt.Sprintf(`{"op": "put", "key": "row/05%d", "value": "named"}`+"\n"+
		`{"op": "delete_range", "start": "row/900", "end": "row/950"}`, round)
	generator.recordCommit(generator.recordCommand(writeFields, batch, "batch", "-", "--name", "batch-"+suffix))

	sealedPrefix := "row/12/sealed-" + suffix + "/"
	runWrite("put", sealedPrefix+"1", "offboarded")
	generator.recordCommit(generator.recordCommand(writeFields, "",
		"delete-range", "--prefix", sealedPrefix, "--seal", "--name", "sealed-"+suffix, "--yes"))
	removal := []string{"seal", "remove", "--prefix", sealedPrefix + "open/"}
	usage := requireValue(exec.Command(generator.binary, "seal", "remove", "--help").Output())
	if strings.Contains(string(usage), "NAME") { // Named seals and loads begin with format version 6.
		removal = append(removal, "sealed-"+suffix)
		generator.writeLoads(suffix)
	}
	generator.runCommand("", removal...)
	generator.runCommand("", "hold", "create", "--prefix", sealedPrefix, "--name", "legal-hold-"+suffix)
	generator.expected.LegalHolds = append(generator.expected.LegalHolds, "legal-hold-"+suffix)
	// A hold splits shards at its bounds.
	generator.expected.ShardStarts = append(generator.expected.ShardStarts, sealedPrefix, strings.TrimSuffix(sealedPrefix, "/")+"0")

	newPut := func(index int) *pb.Mutation {
		return &pb.Mutation{Key: []byte(formatKey(index + round)), Value: []byte("retried")}
	}
	for index, request := range []*pb.WriteRequest{
		{Mutations: []*pb.Mutation{newPut(850)}},
		{Mutations: []*pb.Mutation{newPut(30), newPut(330), newPut(830)}},
		{RangeDeletes: []*pb.Span{{Start: []byte("row/500"), End: []byte("row/550")}}},
	} {
		request.Id = &pb.RequestId{ClientId: uint64(round), Sequence: uint64(index + 1), Timestamp: uint64(time.Now().UnixNano())}
		request.LowestUnansweredSequence = 1
		if spans := request.RangeDeletes; len(spans) > 0 {
			request.Cutoff = requireValue(generator.keyValue.GetTimestamp(context.Background(), &pb.GetTimestampRequest{Spans: spans})).Timestamp
		}
		response := requireValue(generator.keyValue.Write(context.Background(), request))
		generator.expected.Writes = append(generator.expected.Writes,
			write{requireValue(request.MarshalVT()), requireValue(response.MarshalVT())})
		generator.recordCommit(map[string]any{"commit_timestamp": fmt.Sprint(response.CommitTimestamp), "purge_id": response.PurgeId})
	}
	// A second application of one of the writes above would replace or remove these rows.
	for _, index := range []int{50, 330, 510, 850, 910} {
		runWrite("put", formatKey(index+round), "later")
	}
}

// writeLoads stores loaded rows, a job, a purge by origin, a purge by key and an undone purge.
func (generator *generator) writeLoads(suffix string) {
	prefix := "row/13/loaded-" + suffix + "/"
	generator.runCommand("", "import-job", "create", "--prefix", prefix, "--name", "job-"+suffix)
	var lines strings.Builder
	for year := 2011; year <= 2014; year++ {
		fmt.Fprintf(&lines, `{"key": "%s%d", "value": "loaded", "timestamp": "%[2]d-06-01T00:00:00Z"}`+"\n", prefix, year)
	}
	generator.runCommand(lines.String(), "import", "-", "--job", "job-"+suffix)
	generator.recordCommit(generator.runCommand("", "delete-range", "--prefix", prefix, "--cutoff", "2012-01-01T00:00:00Z", "--yes"))
	deletion := fmt.Sprintf(`{"op": "delete", "key": "%s2012"}`, prefix)
	keyPurge := generator.recordCommand([]string{"commit_timestamp", "purge_id"}, deletion, "batch", "-", "--name", "keys-"+suffix)
	generator.runCommand("", "delete-range", "--prefix", prefix, "--name", "undone-"+suffix, "--yes")
	generator.runCommand("", "purge", "undo", "undone-"+suffix, "--yes")
	generator.recordReceipt("undone-" + suffix)
	generator.recordCommand([]string{"name", "keys", "state"}, "", "purge", "status", keyPurge["purge_id"].(string))
}

func (generator *generator) writeMergeAndLimit() {
	generator.runCommand("", "shard", "split", "row/520")
	generator.recordCommit(generator.runCommand("", "put", "row/521", "written to the source"))
	for _, listed := range generator.runCommand("", "shard", "list")["shards"].([]any) {
		if shard := listed.(map[string]any); shard["end"] == "row/520" {
			generator.runCommand("", "shard", "merge", fmt.Sprint(shard["id"]))
		}
	}
	generator.runCommand("", "limit", "set", "--prefix", "limited/", "--rows-per-second", "1000")
	generator.recordCommand([]string{"limits"}, "", "limit", "list")
}

func (generator *generator) writePoliciesAndComputedRows() {
	generator.runCommand("", "retention", "set", "--prefix", "row/13/", "--keep", "forever", "--yes")
	generator.runCommand("", "retention", "set", "--prefix", "row/", "--keep", "50y", "--yes")
	generator.recordCommand([]string{"policies"}, "", "retention", "list", "--prefix", "row/")
	for _, counterKey := range []string{"row/55/count", "row/05/count"} { // The second is on another shard than the put.
		batch := fmt.Sprintf(`{"op": "put", "key": "row/55/stamped/", "value": "stamped", "append_timestamp": true}
{"op": "add", "key": %q, "delta": 3}
{"op": "require", "key": "row/55/absent-1", "if_absent": true}
{"op": "require", "key": "row/55/absent-2", "if_absent": true}`, counterKey)
		generator.recordCommit(generator.runCommand(batch, "batch", "-"))
	}
}

// writeCheckpointOfVersion5 makes the last shard checkpoint a named run, a policy, and a table whose index has origins.
// Row N has the origin January 1 of the year 2001 + N/100, so the purge hides whole blocks.
func (generator *generator) writeCheckpointOfVersion5() {
	const prefix, splitKey = "stored/", "stored0"
	generator.runCommand("", "import-job", "create", "--prefix", prefix, "--name", "job-stored")
	var lines strings.Builder
	for index := range 400 {
		fmt.Fprintf(&lines, `{"key": "%s%03d", "value": "%0500[2]d", "timestamp": "%d-01-01T00:00:00Z"}`+"\n", prefix, index, 2001+index/100)
	}
	generator.runCommand(lines.String(), "import", "-", "--job", "job-stored")
	generator.recordCommand(writeFields, "", "delete-range", "--prefix", prefix, "--cutoff", "2002-06-01T00:00:00Z", "--name", "stored-purge", "--yes")
	generator.runCommand("", "retention", "set", "--prefix", prefix, "--keep", "forever", "--yes")
	time.Sleep(3 * time.Second) // The shard releases the receipt.
	generator.runCommand("", "shard", "split", splitKey)
	time.Sleep(2 * time.Second)
	generator.expected.ShardStarts = append(generator.expected.ShardStarts, splitKey)
	generator.recordCommand([]string{"rows"}, "", "scan", "--prefix", prefix)
	generator.recordCommand([]string{"policies"}, "", "retention", "list", "--prefix", prefix)
}

func (generator *generator) writeSettings(purges pb.PurgesClient) {
	generator.runCommand("", "role", "grant", "golden-role", "read,write", "--prefix", "row/")
	generator.runCommand("", "role", "assign", "golden-role", "golden-user")
	hold := requireValue(purges.ChangeSettings(context.Background(), &pb.ChangePurgeSettingsRequest{
		HoldId: "golden-hold", HoldTimestamp: uint64(time.Now().UnixNano()), HoldSeconds: 7 * 24 * 3600,
	})).Holds[0]
	generator.expected.HoldTimestamp, generator.expected.HoldExpiration = hold.Timestamp, hold.ExpirationTimestamp
	generator.recordCommand([]string{"roles"}, "", "role", "list")
	generator.recordCommand([]string{"max_bytes", "max_shard_count", "receipt_retention_seconds"}, "", "purge", "settings")
}

// killDuringSplit kills the cluster once a node has applied a split and begun its checkpoint.
// Cross-shard writes are in progress at that time.
func (generator *generator) killDuringSplit(nodes []*local.Node, key string) {
	var writers sync.WaitGroup
	counts := make([]int, 8)
	for index := range counts {
		writers.Go(func() {
			for {
				request := &pb.WriteRequest{}
				for _, prefix := range []string{"counter/", "total/"} {
					request.Mutations = append(request.Mutations,
						&pb.Mutation{Key: fmt.Append(nil, prefix, index), Value: fmt.Append(nil, counts[index]+1)})
				}
				if _, err := generator.keyValue.Write(context.Background(), request); err != nil {
					return
				}
				counts[index]++
			}
		})
	}
	listTables := func() (paths []string) {
		for _, node := range nodes {
			paths = append(paths, requireValue(filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*.table")))...)
		}
		return paths
	}
	tables := listTables()
	split := exec.Command(generator.binary, "shard", "split", key, "--endpoints", nodes[0].Address)
	checkError(split.Start())
	for deadline := time.Now().Add(time.Minute); slices.Equal(tables, listTables()); {
		if time.Now().After(deadline) {
			log.Panicf("the split at %s created no table", key)
		}
	}
	checkError(generator.cluster.Kill())
	_ = split.Process.Kill()
	_ = split.Wait()
	writers.Wait()
	for index, count := range counts {
		generator.expected.Counters[strconv.Itoa(index)] = count
	}
	if !slices.ContainsFunc(nodes, func(node *local.Node) bool {
		path := filepath.Join(node.DataDirectory, "tables", "MANIFEST")
		return !strings.Contains(string(requireValue(exec.Command(generator.binary, "debug", "manifest", path).Output())), key)
	}) {
		log.Panicf("every manifest holds the split at %s, so no node has to replay it; run the script again", key)
	}
}

func (generator *generator) writeArchive(nodes []*local.Node, directory, path string) {
	checkError(os.Mkdir(directory, 0o700))
	for index, node := range nodes {
		generator.expected.NodeIDs = append(generator.expected.NodeIDs, uint32(node.ID))
		checkError(os.Rename(node.DataDirectory, filepath.Join(directory, fmt.Sprint("node-", index+1))))
	}
	checkError(os.WriteFile(filepath.Join(directory, "expected.json"), requireValue(json.Marshal(generator.expected)), 0o600))
	file := requireValue(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	archive := zip.NewWriter(file)
	checkError(archive.AddFS(os.DirFS(directory)))
	checkError(archive.Close())
	checkError(file.Close())
}
