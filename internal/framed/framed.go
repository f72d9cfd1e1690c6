// Package framed carries the messages of the KeyValue stream without HTTP/2. That saves a copy of
// every page, and half of the hand-offs between goroutines. docs/internals/formats/client-stream.md has the format.
package framed

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
)

const (
	// Prefix begins a connection without TLS.
	Prefix = "TMS1"
	// Protocol is the ALPN name of a connection with TLS.
	Protocol = "tidemark-stream-1"
)

const (
	// HeaderBytes is the size of the length that precedes each message.
	HeaderBytes = 4
	// readBufferBytes lets one read take a small message. The rest of a large one bypasses the buffer.
	readBufferBytes = 16 << 10
	// TLSRecordBytes is the size of a TLS record.
	TLSRecordBytes = 16 << 10
)

// Connection is the client's end. It allows one sender and one receiver at a time.
type Connection struct {
	net.Conn
	reader *bufio.Reader
	// writer and socket are nil without TLS, where one system call takes all parts of a message.
	writer *bufio.Writer
	socket *Socket
	header [HeaderBytes]byte
	parts  net.Buffers
}

// NewConnection takes a connection whose protocol is already agreed: TCP, or TLS on a Socket.
func NewConnection(connection net.Conn) *Connection {
	result := &Connection{Conn: connection, reader: bufio.NewReaderSize(connection, readBufferBytes)}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		result.writer, result.socket = bufio.NewWriterSize(connection, TLSRecordBytes), secured.NetConn().(*Socket)
	}
	return result
}

// SendMessage writes message, and frees it.
func (connection *Connection) SendMessage(message mem.BufferSlice) (err error) {
	defer message.Free()
	parts := append(connection.parts[:0], AppendLength(connection.header[:0], message.Len()))
	for _, buffer := range message {
		parts = append(parts, buffer.ReadOnlyData())
	}
	connection.parts = parts
	if connection.writer == nil {
		_, err = parts.WriteTo(connection.Conn)
		return err
	}
	connection.socket.cork()
	_, err = parts.WriteTo(connection.writer)
	return errors.Join(err, connection.writer.Flush(), connection.socket.uncork())
}

// ReadLength waits for the next message, and returns its length. The caller then reads it with ReadBody.
func (connection *Connection) ReadLength() (int, error) {
	header, err := connection.reader.Peek(HeaderBytes)
	if err != nil {
		return 0, err
	}
	length, err := DecodeLength(header)
	_, _ = connection.reader.Discard(HeaderBytes) // The bytes are buffered.
	return length, err
}

// AppendLength appends the header of a message.
func AppendLength(buffer []byte, length int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(length))
}

// DecodeLength returns the length in a message's header.
func DecodeLength(header []byte) (int, error) {
	length := binary.BigEndian.Uint32(header)
	if length > pb.MaxMessageBytes {
		return 0, fmt.Errorf("stream message has %d bytes, above the limit of %d", length, pb.MaxMessageBytes)
	}
	return int(length), nil
}

// ReadBody fills body.
func (connection *Connection) ReadBody(body []byte) error {
	_, err := io.ReadFull(connection.reader, body)
	return err
}

// SendGreeting sends the node's first message, which refuses the connection unless refusal is nil.
func SendGreeting(writer io.Writer, refusal *pb.Error) error {
	encoded, err := refusal.MarshalVT()
	if err != nil {
		return err
	}
	_, err = writer.Write(append(AppendLength(nil, len(encoded)), encoded...))
	return err
}

// ReadGreeting returns the node's refusal as a *pb.Error.
func (connection *Connection) ReadGreeting() error {
	encoded, err := connection.readMessage()
	if err != nil || len(encoded) == 0 {
		return err
	}
	refusal := new(pb.Error)
	if err := refusal.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("read the greeting: %w", err)
	}
	return refusal
}

// RequestIdentity sends the client's optional first message, which is empty. ReadIdentity reads the answer, after the greeting.
func (connection *Connection) RequestIdentity() error { return connection.SendMessage(nil) }

// EncodeIdentity returns the node's answer to RequestIdentity.
func EncodeIdentity(own recipient.Identity) []byte {
	response := &pb.GetRoutesResponse{ClusterId: uint64(own.ClusterID), NodeId: uint32(own.NodeID), ApiVersion: pb.APIVersion}
	encoded, _ := response.MarshalVT() // It cannot fail.
	return encoded
}

// ReadIdentity returns the answer to RequestIdentity. It fails for a node with an earlier API version.
func (connection *Connection) ReadIdentity() (recipient.Identity, error) {
	var response pb.GetRoutesResponse
	encoded, err := connection.readMessage()
	if err == nil {
		err = response.UnmarshalVT(encoded)
	}
	if err == nil {
		err = response.CheckAPIVersion()
	}
	return recipient.Identity{ClusterID: identity.ClusterID(response.ClusterId), NodeID: identity.NodeID(response.NodeId)}, err
}

func (connection *Connection) readMessage() ([]byte, error) {
	length, err := connection.ReadLength()
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, length)
	return encoded, connection.ReadBody(encoded)
}
