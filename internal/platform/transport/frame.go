package transport

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// A frame is its type (1 byte), message kind (1 byte), payload size (4 bytes, big-endian) and payload.
const frameHeaderSize = 6

// messageOverhead is charged to a queue for each message, so that byte bounds also bound counts.
const messageOverhead = 256

type frameType uint8

const (
	frameMessage   frameType = iota
	framePing                // requests any frame in return
	framePingReply           // answers a ping
	frameFragment            // continues a message; see fragmenter
)

var errInvalidFrame = errors.New("invalid frame")

type frameHeader struct {
	frameType frameType
	kind      host.Kind
	size      int
}

func (h frameHeader) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(h.frameType), byte(h.kind)), uint32(h.size))
}

func parseFrameHeader(data [frameHeaderSize]byte) (frameHeader, error) {
	size := binary.BigEndian.Uint32(data[2:])
	header := frameHeader{frameType: frameType(data[0]), kind: host.Kind(data[1]), size: int(size)}
	switch {
	case header.frameType > frameFragment:
		return header, fmt.Errorf("%w: unknown type %d", errInvalidFrame, header.frameType)
	case header.frameType != frameMessage && (size != 0 || header.kind != 0):
		return header, fmt.Errorf("%w: type %d has kind %d and size %d, expected 0", errInvalidFrame, header.frameType, header.kind, size)
	case size > protocol.MaxMessageSize:
		return header, fmt.Errorf("%w: size %d exceeds the limit of %d", errInvalidFrame, size, protocol.MaxMessageSize)
	}
	return header, nil
}

// encodeFrame returns the frame of message. Send queues share it, so it is never modified.
func encodeFrame(message host.Message) ([]byte, error) {
	frame := codec.Append(make([]byte, frameHeaderSize, 256), message)
	size := len(frame) - frameHeaderSize
	if size > protocol.MaxMessageSize {
		return nil, fmt.Errorf("%T of %d bytes exceeds the limit of %d", message, size, protocol.MaxMessageSize)
	}
	frameHeader{kind: message.Kind(), size: size}.appendTo(frame[:0])
	return frame, nil
}

// priorityCount is the number of host.Kind bases, which are 32 apart.
const priorityCount = 8

// getPriority returns the send priority of kind; 0 is the highest.
func getPriority(kind host.Kind) int { return int(kind) / (256 / priorityCount) }

func getFramePriority(frame []byte) int { return getPriority(host.Kind(frame[1])) }
