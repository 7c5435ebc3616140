package transport

// maxFragmentSize is the most payload that follows one frame header. It takes 13 ms at 10 Mbit/s.
const maxFragmentSize = 16 << 10

// fragmenter splits one connection's messages into fragments, so that a message of a higher priority can
// interrupt a large one. A frameFragment always continues the most recent unfinished message.
type fragmenter struct {
	unfinished []unfinishedMessage // a stack; each has a higher priority than the one before
}

type unfinishedMessage struct {
	priority  int
	remainder []byte
}

// appendNext appends the next fragment to buffer, and reports false if there is none. With a nil queue, it
// only finishes the messages that it has begun.
func (f *fragmenter) appendNext(buffer []byte, queue *sendQueue) ([]byte, bool) {
	top, priorityLimit := len(f.unfinished)-1, priorityCount
	if top >= 0 {
		priorityLimit = f.unfinished[top].priority
	}
	var frame []byte
	if queue != nil {
		frame = queue.popFrame(priorityLimit)
	}
	var message unfinishedMessage
	switch {
	case frame != nil:
		message = unfinishedMessage{getFramePriority(frame), frame[frameHeaderSize:]}
		buffer = append(buffer, frame[:frameHeaderSize]...)
	case top >= 0:
		message, f.unfinished[top] = f.unfinished[top], unfinishedMessage{}
		f.unfinished = f.unfinished[:top]
		buffer = frameHeader{frameType: frameFragment}.appendTo(buffer)
	default:
		return buffer, false
	}
	size := min(len(message.remainder), maxFragmentSize)
	if size < len(message.remainder) {
		f.unfinished = append(f.unfinished, unfinishedMessage{message.priority, message.remainder[size:]})
	}
	return append(buffer, message.remainder[:size]...), true
}
