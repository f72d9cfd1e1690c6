package osfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

func TestEachDirectReadEndsOnce(t *testing.T) {
	system, handle, block := createDirectFile(t)
	reader := handle.GetDirectReader()
	if reader == nil {
		t.Skip("the kernel has no cachestat")
	}
	const fileBytes, readCount = env.DirectBlockBytes - 100, env.MaxDirectReadCount + 10
	_, err := handle.WriteAt(block[:fileBytes], 0)
	require.NoError(t, err)
	require.NoError(t, handle.Sync())
	buffers := make([]byte, readCount*env.DirectBlockBytes)
	runReads := func(count int, modify func(reads []*env.DirectRead)) map[int]int {
		readCountsByBytes, pendingCount := map[int]int{}, count
		var reads []*env.DirectRead
		var queue env.DirectReadQueue
		for index := range count {
			buffer := buffers[index*env.DirectBlockBytes:][:env.DirectBlockBytes]
			reads = append(reads, &env.DirectRead{Buffer: buffer, Done: func(byteCount int) {
				require.Equal(t, block[:byteCount], buffer[:byteCount])
				readCountsByBytes[byteCount]++
				pendingCount--
			}})
			queue = reader.PrepareRead(reads[index])
		}
		clear(buffers)
		modify(reads)
		for queue.StartReads(reads); pendingCount > 0; system.FinishReads() {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(system.GetReadEventDescriptor()), Events: unix.POLLIN}}, -1)
		}
		return readCountsByBytes
	}

	require.Equal(t, map[int]int{fileBytes: 2, 0: 1}, runReads(3, func(reads []*env.DirectRead) { reads[1].Offset = 1 << 20 }), "beyond the end")
	require.Equal(t, map[int]int{fileBytes: 1, 0: 2}, runReads(3, func(reads []*env.DirectRead) { reads[1].Descriptor = -1 }), "the kernel stops at a refusal")
	require.Equal(t, map[int]int{0: 3}, runReads(3, func(reads []*env.DirectRead) { reads[0].Descriptor = -1 }))
	require.Equal(t, map[int]int{fileBytes: env.MaxDirectReadCount, 0: readCount - env.MaxDirectReadCount}, runReads(readCount, func([]*env.DirectRead) {}))
}
