package simulation

import "encoding/binary"

// markerTag is the second byte of every value. The first is random, so that compression does not
// merge the marker with the key before it.
const markerTag = 0xf7

// marker is the random start of a value, by which it is found in files.
type marker [10]byte

// drawValue returns a unique value. One in four is compressible.
func (cluster *cluster) drawValue() []byte {
	paddingBytes := drawElement(cluster.random, 0, 30, 200)
	if cluster.random.IntN(100) == 0 {
		paddingBytes = drawElement(cluster.random, 5000, 5000, 5000, 70_000)
	}
	value := cluster.drawPadding(len(marker{}) + paddingBytes)
	if value[1] = markerTag; cluster.random.IntN(4) == 0 {
		clear(value[min(len(marker{})+1, len(value)):])
	}
	return value
}

// drawPadding returns bytes that keep their size in the log and in tables.
func (cluster *cluster) drawPadding(byteCount int) []byte {
	padding := make([]byte, 0, byteCount+8)
	for len(padding) < byteCount {
		padding = binary.LittleEndian.AppendUint64(padding, cluster.random.Uint64())
	}
	return padding[:byteCount]
}
