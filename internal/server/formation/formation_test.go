package formation

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/version"
)

func newProbeResults(count int) (addresses []string, results []probeResult) {
	for index := range count {
		addresses = append(addresses, fmt.Sprintf("host-%d:1", index))
	}
	for index, address := range addresses {
		results = append(results, probeResult{address: address,
			response: &pb.ProbeResponse{Token: fmt.Sprint("token-", index), Address: address, JoinAddresses: addresses, MaxVersion: version.BaselineClusterVersion}})
	}
	return addresses, results
}

func TestOnlyTheFirstFiveAddressesAreFounders(t *testing.T) {
	addresses, results := newProbeResults(7)
	results[6] = probeResult{address: addresses[6], err: errors.New("down")}
	founding, err := planFounding(addresses, results)
	require.NoError(t, err)
	require.Len(t, founding.Founders, 5)
	require.EqualValues(t, 5, founding.FindFounder("token-4").NodeId)
}

func TestFoundingNeedsFiveDistinctNodesThatAgree(t *testing.T) {
	for expectedMessage, change := range map[string]func(*probeResult){
		"waiting for host-4:1: down": func(result *probeResult) { result.response, result.err = nil, errors.New("down") },
		"host-4:1: contacted":        func(result *probeResult) { result.response.FoundingRefusal = "contacted" },
		"whose --join is":            func(result *probeResult) { result.response.JoinAddresses = []string{"host-4:1"} },
		"are the same node":          func(result *probeResult) { result.response.Token = "token-1" },
		"advertise the same address": func(result *probeResult) { result.response.Address = "host-0:1" },
	} {
		addresses, results := newProbeResults(5)
		change(&results[4])
		_, err := planFounding(addresses, results)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestIdentityFile(t *testing.T) {
	directory := t.TempDir()
	created, err := openIdentity(directory)
	require.NoError(t, err)
	created.ClusterID, created.NodeID, created.ReplicationFactor = 1<<63+1, 7, 3
	require.NoError(t, created.write(directory))
	actual, err := openIdentity(directory)
	require.NoError(t, err)
	created.Checksum = actual.Checksum
	require.Equal(t, created, actual)

	path := filepath.Join(directory, IdentityFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for expectedMessage, changed := range map[string][]byte{
		"checksum mismatch": bytes.Replace(content, []byte(`"node_id": 7`), []byte(`"node_id": 3`), 1),
		"format version 8":  bytes.Replace(content, []byte(`"format_version": 7`), []byte(`"format_version": 8`), 1),
		"unexpected end":    nil,
	} {
		require.NoError(t, os.WriteFile(path, changed, 0o600))
		_, err := openIdentity(directory)
		require.ErrorContains(t, err, expectedMessage)
	}

	require.NoError(t, os.Rename(path, filepath.Join(directory, "other")))
	_, err = openIdentity(directory)
	require.ErrorContains(t, err, "needs an empty directory")
}

func TestOpeningADirectoryExcludesEarlierReleases(t *testing.T) {
	for _, version := range []int{1, 2, 3, 4, 5} {
		directory := t.TempDir()
		founding, err := (&directorypb.Founding{Founders: slices.Repeat([]*directorypb.Founder{{}}, 5)}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, NodeIdentity{FormatVersion: version, Token: "token", ClusterID: 5, NodeID: 7, Founding: founding}.write(directory))
		for range 2 {
			opened, err := openIdentity(directory)
			require.NoError(t, err)
			require.Equal(t, NodeIdentity{FormatVersion: 7, Token: "token", ClusterID: 5, NodeID: 7,
				ReplicationFactor: 5, Founding: founding, Checksum: opened.Checksum}, opened)
			content, err := os.ReadFile(filepath.Join(directory, IdentityFileName))
			require.NoError(t, err)
			require.Contains(t, string(content), `"format_version": 7`)
		}
	}
}

func TestUpgradeKeepsAStoredReplicationFactor(t *testing.T) {
	directory := t.TempDir()
	founding, err := (&directorypb.Founding{Founders: slices.Repeat([]*directorypb.Founder{{}}, 3)}).MarshalVT()
	require.NoError(t, err)
	stored := NodeIdentity{FormatVersion: 6, Token: "token", ClusterID: 5, NodeID: 7, ReplicationFactor: 5, Founding: founding}
	require.NoError(t, stored.write(directory))
	opened, err := openIdentity(directory)
	require.NoError(t, err)
	require.Equal(t, identityFormatVersion, opened.FormatVersion)
	require.Equal(t, stored.ReplicationFactor, opened.ReplicationFactor)
}

func TestFounderBelowTheBaselineIsRefused(t *testing.T) {
	addresses, results := newProbeResults(5)
	results[2].response.MaxVersion--
	_, err := planFounding(addresses, results)
	require.ErrorContains(t, err, "host-2:1, whose release is older than "+version.BaselineRelease)
}
