package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestTaskQueueServesSmallRequestsBeforeABacklog(t *testing.T) {
	var order []string
	var finishTask func()
	queue := taskQueue{run: func(t *task, done func()) { order, finishTask = append(order, t.client), done }}
	for range 3 {
		queue.push(&task{Request: Request{client: "flood", After: make([]protocol.Token, 100)}})
	}
	for range 2 {
		queue.push(&task{Request: Request{client: "honest"}})
	}
	for queue.isRunning {
		finishTask()
	}
	require.Equal(t, []string{"flood", "honest", "honest", "flood", "flood"}, order)
	require.Empty(t, queue.finishTags)
}
