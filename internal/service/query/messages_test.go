package query_test

import (
	"testing"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// recordMessages returns the messages of type T that each kind of routed request causes.
func recordMessages[T any](f *testing.F) (messages []*T) {
	network := querytest.NewNetwork(f, querytest.Options{})
	network.RunRounds(2)
	for _, node := range network.Nodes {
		node.EditMessage = func(message host.Message) host.Message {
			if typed, matches := any(message).(*T); matches {
				messages = append(messages, typed)
			}
			return message
		}
	}
	service, payer := network.GetMembers(1)[0].Service, network.GetAccount(0, 0)
	stream := service.OpenStream(query.StreamOptions{Timeout: time.Second, ReportPending: true, OnReport: func(*query.Report) {}})
	stream.Add([]*protocol.Transfer{network.NewTransfer(payer, payer, 1), network.NewTransfer(payer, payer, 1, setValidity(-time.Second))}, nil)
	service.GetBalance(payer.Public(), []protocol.Token{{Position: 1}}, time.Second, func(*query.ProvenBalance, error) {})
	service.GetStateChunk(0, 1, 0, func([]byte, error) {})
	service.GetFinalBlocks(0, 1, func(*query.BlockPage, error) {})
	network.RunRounds(2)
	return messages
}

func FuzzRequest(f *testing.F)      { codectest.Fuzz(f, recordMessages[query.Request](f)...) }
func FuzzResponse(f *testing.F)     { codectest.Fuzz(f, recordMessages[query.Response](f)...) }
func FuzzNotification(f *testing.F) { codectest.Fuzz(f, recordMessages[query.Notification](f)...) }

func FuzzServerSurvivesAnyRequest(f *testing.F) {
	for _, request := range recordMessages[query.Request](f) {
		f.Add(codec.Encode(request))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		network := newFixture(t, querytest.Options{})
		network.World.SendPacket(hosttest.Packet{From: network.nonMember.ID(), To: network.member.ID(), Kind: host.KindBaseQuery, Payload: payload})
		network.RunRounds(2)
		network.requireBalance(network.member, network.payer, initialBalance)
	})
}
