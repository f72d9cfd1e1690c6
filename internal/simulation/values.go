package simulation

import "encoding/binary"

// drawPadding returns bytes that keep their size in the log and in tables.
func (cluster *cluster) drawPadding(byteCount int) []byte {
	padding := make([]byte, 0, byteCount+8)
	for len(padding) < byteCount {
		padding = binary.LittleEndian.AppendUint64(padding, cluster.random.Uint64())
	}
	return padding[:byteCount]
}
