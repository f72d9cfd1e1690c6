package server_test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// straceArguments keep the node a child of the test, and name the file of each descriptor. The delay of each
// sync lets an acknowledgement that does not wait for it arrive first.
var straceArguments = []string{
	"strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--decode-fds=path", "--string-limit=16384", "--signal=none",
	"--trace=openat,mkdirat,?renameat,renameat2,pwrite64,fsync,fdatasync,io_submit,io_getevents",
	"--inject=fsync,fdatasync,io_submit:delay_enter=20ms",
}

// systemCall is a successful call. It began at startLine of its trace, and had returned at endLine.
type systemCall struct {
	name, arguments    string
	startLine, endLine int
}

var (
	callPattern       = regexp.MustCompile(`^(\w+)\((.*)\) += \d+(?:<.*>)?(?: \(DELAYED\))?\n$`)
	descriptorPattern = regexp.MustCompile(`(?:^|aio_fildes=)\d+<([^>]*)>`)
	successPattern    = regexp.MustCompile(` res=[1-9]`)
	pathPattern       = regexp.MustCompile(`"([^"]*)"`)
)

// parseTrace returns the calls in the order of their returns. strace prints a return before the thread continues.
// An io_submit counts from its start, because its write can complete before it returns.
func parseTrace(trace string) (calls []systemCall) {
	lines, unfinishedLines := slices.Collect(strings.Lines(trace)), map[string]int{}
	for index, line := range lines {
		thread, text, _ := strings.Cut(line, " ")
		text, startLine := strings.TrimLeft(text, " "), index
		if start, isUnfinished := strings.CutSuffix(text, " <unfinished ...>\n"); isUnfinished {
			lines[index], unfinishedLines[thread] = start, index
			if arguments, isSubmission := strings.CutPrefix(start, "io_submit("); isSubmission {
				calls, lines[index] = append(calls, systemCall{"io_submit", arguments, index, index}), ""
			}
		} else if _, end, _ := strings.Cut(text, " resumed>"); strings.HasPrefix(text, "<... ") {
			startLine = unfinishedLines[thread]
			text = lines[startLine] + end
		}
		if match := callPattern.FindStringSubmatch(text); match != nil {
			calls = append(calls, systemCall{match[1], match[2], startLine, index})
		}
	}
	return calls
}

// tracedFile is a file or directory. Its fields are lines of the trace.
type tracedFile struct {
	// A write needs a later sync. A direct write had RWF_DSYNC, and the kernel has reported its success.
	writes, directWrites []systemCall
	// namedLine is when it got its name, and syncedLine the start of its last complete sync.
	namedLine, syncedLine int
}

// tracedDisk defines which system calls make data survive a power loss. Its keys are paths.
type tracedDisk map[string]*tracedFile

// replayTrace also requires that a file is synced before it is renamed. root exists before the trace begins.
func replayTrace(t *testing.T, root, trace string) tracedDisk {
	disk := tracedDisk{root: {}}
	var finishDirectWrite func()
	for _, call := range parseTrace(trace) {
		var file *tracedFile
		if match := descriptorPattern.FindStringSubmatch(call.arguments); match != nil {
			file = disk[match[1]]
		}
		getPath := func(index int) string { return pathPattern.FindAllStringSubmatch(call.arguments, 2)[index][1] }
		switch {
		case call.name == "pwrite64" && file != nil:
			file.writes = append(file.writes, call)
		case call.name == "io_submit":
			require.Contains(t, call.arguments, "aio_rw_flags=RWF_DSYNC")
			finishDirectWrite = func() { file.directWrites = append(file.directWrites, call) }
		case call.name == "io_getevents" && successPattern.MatchString(call.arguments):
			finishDirectWrite()
		case (call.name == "fsync" || call.name == "fdatasync") && file != nil:
			file.syncedLine = max(file.syncedLine, call.startLine)
		case call.name == "mkdirat" || call.name == "openat" && strings.Contains(call.arguments, "O_CREAT"):
			disk[getPath(0)] = &tracedFile{namedLine: call.endLine}
		case strings.HasPrefix(call.name, "renameat"):
			file = disk[getPath(0)]
			if count := len(file.writes); count > 0 {
				require.Less(t, file.writes[count-1].endLine, file.syncedLine, "%s was renamed before its sync", getPath(0))
			}
			delete(disk, getPath(0))
			disk[getPath(1)], file.namedLine = file, call.endLine
		}
	}
	return disk
}

func (disk tracedDisk) hasDurableName(path string) bool {
	parent := disk[filepath.Dir(path)]
	return parent == nil || parent.syncedLine > disk[path].namedLine && disk.hasDurableName(filepath.Dir(path))
}

// hasDurableText reports whether a power loss would leave text in a file whose name matches pattern.
func (disk tracedDisk) hasDurableText(pattern, text string) bool {
	for path, file := range disk {
		isMatch, _ := filepath.Match(pattern, filepath.Base(path))
		if isMatch && disk.hasDurableName(path) && slices.ContainsFunc(slices.Concat(file.writes, file.directWrites), func(write systemCall) bool {
			return (write.name == "io_submit" || write.endLine < file.syncedLine) && strings.Contains(write.arguments, text)
		}) {
			return true
		}
	}
	return false
}

func TestSyncsReachTheKernelBeforeAcknowledgements(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("strace is not installed")
	}
	t.Parallel()
	const nodeCount, quorum = 3, 2
	getTracePath := func(node *local.Node) string { return node.DataDirectory + ".trace" }
	cluster := localtest.StartCluster(t, local.Options{
		NodeCount: nodeCount, Directory: localtest.CreateDiskDirectory(t),
		ConfigureProcess: func(node *local.Node, process *local.Process) {
			process.Arguments = slices.Concat(straceArguments, []string{"--output=" + getTracePath(node)}, process.Arguments)
		},
	})
	// captureDisks reads every trace before it parses one, so that little time passes after an acknowledgement.
	captureDisks := func() (countCopies func(pattern, text string) int) {
		var traces [nodeCount][]byte
		for index, node := range cluster.Nodes {
			var err error
			traces[index], err = os.ReadFile(getTracePath(node))
			require.NoError(t, err)
		}
		return func(pattern, text string) (count int) {
			for index, node := range cluster.Nodes {
				if replayTrace(t, filepath.Dir(node.DataDirectory), string(traces[index])).hasDurableText(pattern, text) {
					count++
				}
			}
			return count
		}
	}
	caller, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), CutoffTimeout: pb.MaxCutoffTimeout})
	require.NoError(t, err)
	defer caller.Close()

	var value string // Random text is stored uncompressed.
	for range 3 {
		value = rand.Text()
		_, err = caller.Put(t.Context(), []byte("key"), []byte(value))
		require.NoError(t, err)
		require.GreaterOrEqual(t, captureDisks()("*.log", value), quorum, "durable copies of a put")

		prefix := rand.Text() + "/"
		_, err = caller.DeleteRange(t.Context(), client.NewPrefixSpan([]byte(prefix)))
		require.NoError(t, err)
		require.GreaterOrEqual(t, captureDisks()("*.log", prefix), quorum, "durable copies of a purge")
	}

	// The leader answers a split once it has published a checkpoint.
	splitKey := rand.Text()
	_, err = pb.NewFleetClient(dialNode(t, cluster.Nodes[0])).SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte(splitKey)})
	require.NoError(t, err)
	countCopies := captureDisks()
	require.Positive(t, countCopies("*.table", value), "durable tables")
	require.Positive(t, countCopies("MANIFEST", splitKey), "durable manifests")
}
