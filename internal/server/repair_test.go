package server_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestCorruptionFoundByVerifyIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	connection, value := dialNode(t, cluster.Nodes[0]), []byte("unique-value")
	_, err := pb.NewKeyValueClient(connection).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("k"), Value: value}}})
	require.NoError(t, err)
	_, err = pb.NewFleetClient(connection).SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte("m")}) // It flushes the row.
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.Nodes[4].DataDirectory, "tables", "*.table"))
		return slices.ContainsFunc(paths, func(path string) bool {
			if content, _ := os.ReadFile(path); !bytes.Contains(content, value) {
				return false
			}
			file, _ := os.OpenFile(path, os.O_WRONLY, 0)
			_, err := file.WriteAt([]byte("corrupt"), 0)
			return errors.Join(err, file.Close()) == nil
		})
	}, time.Minute, 50*time.Millisecond)

	isVerified := func() bool {
		stream, err := pb.NewAdminClient(connection).Verify(t.Context(), &pb.VerifyRequest{})
		for verification := new(pb.ShardVerification); err == nil; verification, err = stream.Recv() {
			if slices.ContainsFunc(verification.Replicas, func(digest *pb.ReplicaDigest) bool { return digest.Error != nil }) {
				return false
			}
		}
		return errors.Is(err, io.EOF)
	}
	require.Eventually(t, isVerified, time.Minute, 100*time.Millisecond)
	waitForPage(t, cluster.Nodes[4], "/metrics", 200, "tidemark_corrupt_replicas_total 1")
}

func TestNodeOutlivesItsTerminal(t *testing.T) {
	t.Parallel()
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	require.NoError(t, node.SendSignal(syscall.SIGHUP))
	_, err := pb.NewKeyValueClient(dialNode(t, node)).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("k")}}})
	require.NoError(t, err)
}
