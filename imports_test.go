// Package tidemark_test holds the checks that concern the whole repository.
package tidemark_test

import (
	"go/build"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/wilvane/tidemark/"

// layers lists the packages from the top down. A package may import only those of lower layers,
// and those in its own directory tree, which share its layer.
var layers = [][]string{
	{"cmd", "examples", "benchmarks", "audit", "internal/compatibility"},
	{"internal/chaos", "internal/simulation"},
	{"internal/cli"},
	{"internal/workload", "internal/local", "internal/server"},
	{"client", "internal/node"},
	{"internal/undo"},
	{"internal/backup"},
	{"internal/load", "internal/feed"},
	{"internal/purge", "internal/access", "internal/ratelimit", "internal/hotspan"},
	{"internal/coordinator", "internal/directory"},
	{"internal/merge"},
	{"internal/store", "internal/placement"},
	{"internal/replica"},
	{"internal/recovery"},
	{"internal/shard", "internal/rpc", "internal/routing", "internal/session", "internal/security"},
	{"internal/lsm", "internal/raftlog", "internal/liveness", "internal/env/simenv"},
	{"internal/manifest", "internal/visibility", "internal/transport"},
	{"internal/table", "internal/coroutine", "internal/framed", "internal/rowblock"},
	{"internal/recipient", "internal/bootstrap", "internal/replica/raft", "internal/stagetrace", "internal/admission"},
	{"api", "internal/watermark", "internal/tombstone", "internal/env/statefile"},
	{"tuple", "internal/checker", "internal/env", "internal/hlc", "internal/keyspan", "internal/identity", "internal/dirlock", "internal/tcpdial", "internal/prefetch", "internal/membudget", "internal/bufferpool", "internal/version", "internal/knownbug", "internal/virtualtime", "internal/limiter", "internal/plural", "internal/zone"},
}

func isWithin(path, tree string) bool { return path == tree || strings.HasPrefix(path, tree+"/") }

// findLayer returns the longest entry of layers that contains path, and the index of its layer.
func findLayer(path string) (tree string, layerIndex int) {
	for index, trees := range layers {
		for _, candidate := range trees {
			if isWithin(path, candidate) && len(candidate) > len(tree) {
				tree, layerIndex = candidate, index
			}
		}
	}
	return tree, layerIndex
}

// listImports maps each package to the imports of its non-test files, without modulePrefix.
func listImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	require.NoError(t, filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if slices.Contains([]string{".git", "bin", "dist", "experiments", "tools", "testdata", "node_modules"}, entry.Name()) {
			return filepath.SkipDir
		}
		if parsed, err := build.ImportDir(path, 0); err == nil && len(parsed.GoFiles) > 0 {
			imports[path] = []string{}
			for _, imported := range parsed.Imports {
				imports[path] = append(imports[path], strings.TrimPrefix(imported, modulePrefix))
			}
		}
		return nil
	}))
	require.Contains(t, imports["internal/table"], "github.com/minio/minlz")
	return imports
}

func TestImportsPointDown(t *testing.T) {
	imports := listImports(t)
	for path, importedPaths := range imports {
		tree, layerIndex := findLayer(path)
		assert.NotEmpty(t, tree, "%s is in no layer", path)
		for _, imported := range importedPaths {
			if importedTree, importedIndex := findLayer(imported); imports[imported] != nil && importedTree != tree {
				assert.Greater(t, importedIndex, layerIndex, "%s imports %s, which is not in a lower layer", path, imported)
			}
		}
	}
}

func TestClientAndCheckerDoNotReachTheEngine(t *testing.T) {
	imports := listImports(t)
	var requireIndependent func(chain []string)
	requireIndependent = func(chain []string) {
		path := chain[len(chain)-1]
		for _, forbidden := range []string{"internal/table", "internal/replica/raft", "internal/tombstone"} {
			require.False(t, isWithin(path, forbidden), strings.Join(chain, " imports "))
		}
		for _, imported := range imports[path] {
			requireIndependent(append(chain, imported))
		}
	}
	for _, path := range []string{"client", "tuple", "internal/checker"} {
		require.Contains(t, imports, path)
		requireIndependent([]string{path})
	}
}

func TestOnlyTestsImportTheRaftOracle(t *testing.T) {
	for path, importedPaths := range listImports(t) {
		for _, imported := range importedPaths {
			assert.False(t, isWithin(imported, "go.etcd.io"), "%s imports %s", path, imported)
		}
	}
}

// A replica belongs to the node's one loop, so each further importer makes its threading harder to change.
func TestFewPackagesOutsideTheStoreImportReplica(t *testing.T) {
	allowedPaths := []string{
		"internal/backup", "internal/chaos", "internal/compatibility/replay", "internal/coordinator", "internal/directory",
		"internal/directory/balancer", "internal/feed", "internal/merge", "internal/purge", "internal/purge/clockhistory", "internal/purge/retention", "internal/simulation",
	}
	for path, importedPaths := range listImports(t) {
		if slices.Contains(importedPaths, "internal/replica") && !isWithin(path, "internal/store") {
			assert.Contains(t, allowedPaths, path, "%s must reach replicas through the store", path)
		}
	}
}
