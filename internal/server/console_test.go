package server_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// waitForConsole loads the console in headless Chromium until its document matches every pattern.
func waitForConsole(t *testing.T, node *local.Node, patterns ...string) (document string) {
	t.Helper()
	profileDirectory, attempt := t.TempDir(), 0
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		attempt++
		arguments := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
			"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
			"--user-data-dir=" + filepath.Join(profileDirectory, fmt.Sprint(attempt)), "--virtual-time-budget=1000", "--dump-dom"}
		if os.Geteuid() == 0 {
			arguments = append(arguments, "--no-sandbox")
		}
		output, err := exec.CommandContext(t.Context(), "chromium", append(arguments, "http://"+node.Address+"/")...).Output()
		require.NoError(collect, err)
		document = string(output)
		for _, pattern := range patterns {
			require.Regexp(collect, pattern, document)
		}
	}, 2*time.Minute, 100*time.Millisecond)
	return document
}

func TestConsoleInChromium(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not on PATH (Debian package chromium), so the console was not tested in a browser")
	}
	t.Parallel()
	const markup, escapedMarkup = "<img src=x onerror=alert(1)>", `&lt;img src=x onerror=alert\(1\)&gt;`
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, SplitKeys: [][]byte{[]byte(markup + "split")},
		Settings: []string{"--zone=" + markup + "zone"}})
	client := pb.NewKeyValueClient(dialNode(t, cluster.Nodes[0]))
	_, err := client.Write(t.Context(), &pb.WriteRequest{
		RangeDeletes: []*pb.Span{{Start: []byte(markup + "start"), End: []byte("z")}}, Purge: &pb.PurgeOptions{Name: markup + "name"}})
	require.NoError(t, err)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = client.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("key"), Value: []byte("confidential")}}})
		}
	}()

	document := waitForConsole(t, cluster.Nodes[0], `>Available<`, `Tolerates 1 more node failure\.`, `3 of 3`,
		`writes: [1-9][\d.]*<`, `writes: [\d.,]+ ms`, `<path class="writes" d="M\d`, `<progress`,
		escapedMarkup+"split", escapedMarkup+"zone", escapedMarkup+"start", escapedMarkup+"name")
	require.NotContains(t, document, "<img")
	require.NotContains(t, document, "confidential")

	require.NoError(t, cluster.Nodes[1].Kill())
	require.NoError(t, cluster.Nodes[2].Kill())
	waitForConsole(t, cluster.Nodes[0], `>Unavailable<`, `2 of 2 shards cannot serve`, `no quorum: 1 of 3 voters answer`, `Purges cannot be listed`)
}
