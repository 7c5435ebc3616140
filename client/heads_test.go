package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstNodeToReportAHeightGetsOnePollForTheNext(t *testing.T) {
	var poller headPoller
	first, second, random := &endpoint{url: "a"}, &endpoint{url: "b"}, &endpoint{url: "c"}
	poller.recordResult(&Heads{RootHeight: 1, source: first})
	poller.recordResult(&Heads{RootHeight: 1, source: second})
	require.Equal(t, "ac", joinURLs(poller.selectNode(random), poller.selectNode(random)))
}
