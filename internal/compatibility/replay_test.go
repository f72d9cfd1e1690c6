package compatibility_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// Seeds beyond replayedSeedCount run until each of replayedCommands has occurred.
const replayedSeedCount, maxReplayedSeedCount = 24, 300

// replayedCommands must each occur in the logs of some seed.
var replayedCommands = []protoreflect.Name{
	"write", "prepare", "decide", "finish", "advance_gc", "split", "change_replicas", "release_receipts", "set_gc_policy", "load",
}

func TestReleasesAgreeAtThePreviousClusterVersion(t *testing.T) {
	t.Parallel()
	previous, current := buildPreviousCommand(t, replayPackage), buildCommand(t, repositoryRoot, replayPackage)
	clusterVersion := strings.TrimSpace(runCommand(t, "", previous, "max-version"))

	t.Run("stored fields", func(t *testing.T) {
		added := listAddedFields(runCommand(t, "", previous, "fields", clusterVersion), runCommand(t, "", current, "fields", clusterVersion))
		require.Empty(t, added, "the previous release lacks these, so each needs a gate above %s in version.GatedFields", clusterVersion)
	})
	for name, writer := range map[string]string{"logs of the previous release": previous, "logs of this release": current} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var allDigests strings.Builder
			fields, missing := new(shardpb.Command).ProtoReflect().Descriptor().Fields(), slices.Clone(replayedCommands)
			for seed := 0; seed < replayedSeedCount || len(missing) > 0 && seed < maxReplayedSeedCount; seed++ {
				logs := runCommand(t, "", writer, "record", clusterVersion, fmt.Sprint(seed))
				expected := strings.Split(runCommand(t, logs, previous, "digest"), "\n")
				actual := strings.Split(runCommand(t, logs, current, "digest"), "\n")
				require.Len(t, actual, len(expected), "seed %d", seed)
				for index := range expected {
					require.Equal(t, expected[index], actual[index], "seed %d", seed)
					allDigests.WriteString(expected[index])
				}
				missing = slices.DeleteFunc(missing, func(name protoreflect.Name) bool {
					return strings.Contains(allDigests.String(), fmt.Sprintf(" command %d ", fields.ByName(name).Number()))
				})
			}
			assert.Empty(t, missing)
			t.Logf("compared %d entries", strings.Count(allDigests.String(), " entry "))
		})
	}
}

// listAddedFields takes two outputs of "replay fields", and returns the names of the paths that only the second has.
func listAddedFields(previous, current string) (names []string) {
	isKnown := map[string]bool{}
	for line := range strings.Lines(previous) {
		isKnown[strings.Fields(line)[0]] = true
	}
	for line := range strings.Lines(current) {
		if columns := strings.Fields(line); !isKnown[columns[0]] {
			names = append(names, columns[1])
		}
	}
	return names
}

// At the latest version, the gated fields look like fields without a gate.
func TestFieldWithoutAGateIsFound(t *testing.T) {
	t.Parallel()
	replay := buildCommand(t, repositoryRoot, replayPackage)
	listFields := func(clusterVersion int) string {
		return runCommand(t, "", replay, "fields", fmt.Sprint(clusterVersion))
	}
	added := listAddedFields(listFields(version.FirstClusterVersion), listFields(version.LatestClusterVersion))
	require.NotEmpty(t, added)
	require.NotContains(t, added, "tidemark.shard.v1.Command.write")
	for name := range version.GatedFields {
		_, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
		require.NoError(t, err, "version.GatedFields has %s", name)
		require.Contains(t, added, name, "it is not stored, or its gate is above version.LatestClusterVersion")
	}
}
