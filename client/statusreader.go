package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	// envelopeHeaderSize covers the flags and the length before each message of a stream, and of gRPC.
	envelopeHeaderSize = 5
	maxStatusBytes     = 2 * protocol.MaxMessageSize
)

// statusProofs is the common part of TransferStatus and SubmitStreamResponse.
type statusProofs interface {
	GetHeaderProof() []byte
	GetHeads() []*salvorav1.ShardHead
}

// recordStatuses makes the body of response record the root block of each transfer status before it returns its bytes.
func (r relay) recordStatuses(request *http.Request, node *endpoint, response *http.Response) {
	contentType, unmarshal := response.Header.Get("Content-Type"), proto.Unmarshal
	if strings.Contains(contentType, "json") {
		unmarshal = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	}
	// Errors and trailers do not decode, and have no proofs.
	var decodeProofs func([]byte) statusProofs
	switch request.URL.Path {
	case salvorav1connect.LedgerServiceSubmitProcedure, salvorav1connect.LedgerServiceAwaitStatusProcedure:
		decodeProofs = func(data []byte) statusProofs {
			message := new(salvorav1.SubmitResponse) // AwaitStatusResponse has the same field.
			_ = unmarshal(data, message)
			return message.GetResult()
		}
	case salvorav1connect.LedgerServiceSubmitBatchProcedure, salvorav1connect.LedgerServiceSubmitStreamProcedure:
		decodeProofs = func(data []byte) statusProofs {
			message := new(salvorav1.SubmitStreamResponse)
			_ = unmarshal(data, message)
			return message
		}
	default:
		return
	}
	response.Body = &messageReader{
		ReadCloser:  response.Body,
		isEnveloped: strings.HasPrefix(contentType, "application/grpc") || strings.HasPrefix(contentType, "application/connect+"),
		onMessage:   func(data []byte) error { return r.recordProofs(request.Context(), node, decodeProofs(data)) },
	}
}

// recordProofs verifies and stores the highest root block of status. It leaves an invalid proof to the caller's verification.
func (r relay) recordProofs(ctx context.Context, node *endpoint, status statusProofs) error {
	var newest *protocol.HeaderProof
	for _, head := range append(status.GetHeads(), &salvorav1.ShardHead{Proof: status.GetHeaderProof()}) {
		proof := new(protocol.HeaderProof)
		if codec.Decode(head.GetProof(), proof) == nil && (newest == nil || proof.Root.Header.Height > newest.Root.Header.Height) {
			newest = proof
		}
	}
	if newest == nil {
		return nil
	}
	switch err := r.client.verifier.verifyHeader(ctx, node, newest); {
	case err == nil:
		return r.storeRootHeight(newest.Root.Header.Height)
	case errors.Is(err, errFollowEpochs): // The proof may be valid.
		return err
	}
	return nil
}

// messageReader passes on a response body unchanged, but each message only after onMessage has accepted it.
type messageReader struct {
	io.ReadCloser
	isEnveloped bool // Otherwise the body is one message.
	onMessage   func([]byte) error

	accepted bytes.Buffer
	err      error
}

// Read implements io.Reader.
func (m *messageReader) Read(data []byte) (int, error) {
	if m.accepted.Len() == 0 && m.err == nil {
		if m.err = m.readMessage(); m.err != nil {
			m.accepted.Reset()
		}
	}
	if m.err != nil {
		return 0, m.err
	}
	return m.accepted.Read(data)
}

// readMessage fills accepted, which must be empty. It returns io.EOF at the end of the body.
func (m *messageReader) readMessage() error {
	size := int64(maxStatusBytes + 1)
	if m.isEnveloped {
		var header [envelopeHeaderSize]byte
		if _, err := io.ReadFull(m.ReadCloser, header[:]); err != nil {
			return err
		}
		m.accepted.Write(header[:])
		size = min(size, int64(binary.BigEndian.Uint32(header[1:])))
	}
	headerSize := m.accepted.Len()
	switch byteCount, err := m.accepted.ReadFrom(io.LimitReader(m.ReadCloser, size)); {
	case err != nil:
		return err
	case byteCount > maxStatusBytes:
		return fmt.Errorf("the node's message exceeds %d bytes", maxStatusBytes)
	case m.accepted.Len() == 0:
		return io.EOF
	}
	return m.onMessage(m.accepted.Bytes()[headerSize:])
}
