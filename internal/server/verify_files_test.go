package server_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestVerifyReadsTheFilesOfCachedAndPurgedRows(t *testing.T) {
	t.Parallel()
	const purgedRowCount, valueBytes = 80, 1 << 20 // More than one request verifies.
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	connection := dialNode(t, node)
	keyValue := pb.NewKeyValueClient(connection)
	putRandomValue := func(key string, byteCount int) (value []byte, timestamp uint64) {
		value = make([]byte, byteCount)
		_, _ = rand.Read(value)
		response, err := keyValue.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(key), Value: value}}})
		require.NoError(t, err)
		return value, response.CommitTimestamp
	}
	putRandomValue("a", 1000)
	for index := range purgedRowCount {
		putRandomValue(fmt.Sprintf("b/%02d", index), valueBytes)
	}
	cachedValue, cutoff := putRandomValue("c", 1000)
	_, err := keyValue.Write(t.Context(), &pb.WriteRequest{RangeDeletes: []*pb.Span{{Start: []byte("b"), End: []byte("c")}}, Cutoff: cutoff})
	require.NoError(t, err)
	_, err = pb.NewFleetClient(connection).SplitShard(t.Context(), &pb.SplitShardRequest{Key: []byte("m")}) // It flushes the rows.
	require.NoError(t, err)
	verifyRows := func() *pb.ReplicaDigest {
		stream, err := pb.NewAdminClient(connection).Verify(t.Context(), &pb.VerifyRequest{Span: &pb.Span{Start: []byte("a"), End: []byte("d")}})
		require.NoError(t, err)
		verification, err := stream.Recv()
		require.NoError(t, err)
		return verification.Replicas[0]
	}
	for range 2 {
		digest := verifyRows()
		require.Nil(t, digest.Error)
		require.EqualValues(t, 2, digest.RowCount)
	}

	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*.table"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, cachedValue[:100]); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	require.Contains(t, verifyRows().Error.GetMessage(), "export the rows before the node stops")
	response, err := keyValue.Get(t.Context(), &pb.GetRequest{Key: []byte("c")})
	require.NoError(t, err)
	require.Equal(t, cachedValue, response.Row.Value)
}
