package adversary

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxOpenCalls bounds the calls of one kind that wait for a validator. It exceeds the API's limits.
	maxOpenCalls = 5000
	// oversizedRequestBytes exceeds the API's limits of a request and of a stream message.
	oversizedRequestBytes = 2 << 20
	// largeCallDivisor lowers the rate of the calls that carry a batch or an oversized request.
	largeCallDivisor = 20
)

// ClientFloodResult counts the calls of FloodAPI.
type ClientFloodResult struct {
	Calls  int64 `json:"calls"`
	Failed int64 `json:"failed"` // With an error before the flood ended, such as a refusal.
}

// floodCall is one kind of call of a client flood.
type floodCall struct {
	rateDivisor int
	run         func(context.Context) error
}

// FloodAPI acts as an abusive client of the local validator id until ctx ends. It starts up to callRate calls of
// each kind per second, without waiting for answers.
func FloodAPI(ctx context.Context, genesis *protocol.Genesis, id protocol.ValidatorID, callRate int) ClientFloodResult {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	// Validators tell clients apart by address, and honest ones use 127.0.0.1. A loopback source also
	// keeps the flood from leaving the machine.
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: dialer.DialContext}}
	defer httpClient.CloseIdleConnections()
	var goroutines sync.WaitGroup
	var callCount, failedCount atomic.Int64
	for _, call := range listFloodCalls(genesis, salvorav1connect.NewLedgerServiceClient(httpClient, genesis.Validators[id].APIURL)) {
		limiter := rate.NewLimiter(rate.Limit(callRate)/rate.Limit(call.rateDivisor), floodBatchSize)
		var openCount atomic.Int64
		goroutines.Go(func() {
			for limiter.Wait(ctx) == nil {
				if openCount.Load() == maxOpenCalls {
					continue
				}
				openCount.Add(1)
				callCount.Add(1)
				goroutines.Go(func() {
					if call.run(ctx) != nil && ctx.Err() == nil {
						failedCount.Add(1)
					}
					openCount.Add(-1)
				})
			}
		})
	}
	goroutines.Wait()
	return ClientFloodResult{Calls: callCount.Load(), Failed: failedCount.Load()}
}

func listFloodCalls(genesis *protocol.Genesis, service salvorav1connect.LedgerServiceClient) []floodCall {
	random, network := rand.New(rand.NewPCG(0, 0)), genesis.NetworkID()
	batch := new(salvorav1.SubmitStreamRequest)
	for range ingress.MaxBatchTransfers {
		transfer := newForgedTransfer(genesis, network, protocol.NewTimestamp(time.Now()), random)
		batch.Transfers = append(batch.Transfers, codec.Encode(transfer))
	}
	var address protocol.Address
	shard := genesis.Parameters.NewGenesisSlotTable().GetOwner(address)
	unreachable := []string{receipt.NewHeightToken(0, shard, inventedHeightOffset).String()}
	submitEncoding := func(encoding []byte) func(context.Context) error {
		return bindRequest(service.Submit, &salvorav1.SubmitRequest{Form: &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: encoding}})
	}
	return []floodCall{
		{1, bindRequest(service.GetNetworkStatus, &salvorav1.GetNetworkStatusRequest{IncludeValidators: true})},
		{1, bindRequest(service.GetBalance, &salvorav1.GetBalanceRequest{Address: address.String(), After: unreachable})},
		{1, submitEncoding(batch.GetTransfers()[0])},
		{largeCallDivisor, bindRequest(service.GetFinalBlocks, &salvorav1.GetFinalBlocksRequest{FromHeight: 1})},
		{largeCallDivisor, submitEncoding(slices.Repeat([]byte{1}, oversizedRequestBytes))},
		{largeCallDivisor, func(ctx context.Context) error { return holdUnreadStream(ctx, service, batch) }},
	}
}

func bindRequest[Request, Response any](call func(context.Context, Request) (Response, error), request Request) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := call(ctx, request)
		return err
	}
}

// holdUnreadStream sends batch, and keeps the stream open without reading from it.
func holdUnreadStream(ctx context.Context, service salvorav1connect.LedgerServiceClient, batch *salvorav1.SubmitStreamRequest) error {
	ctx, cancel := context.WithTimeout(ctx, query.MaxTimeout)
	defer cancel()
	stream, err := service.SubmitStream(ctx)
	if err != nil {
		return err
	}
	if err = stream.Send(batch); err == nil {
		<-ctx.Done()
	}
	cancel()
	_, _ = stream.CloseRequest(), stream.CloseResponse() // They fail only because of the cancellation.
	return err
}
