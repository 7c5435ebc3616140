// Package api owns a validator's public HTTP interface: the Connect service and GET /ready. It parses
// and bounds requests, and leaves every decision to the query loop. docs/api.md is its reference.
package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxRequestBytes bounds a unary request, and maxStreamMessageBytes one message of a stream or of PinState.
	maxRequestBytes       = 128 << 10
	maxStreamMessageBytes = 1 << 20

	// Concurrent calls are bounded by class, so that no class can starve another.
	// One client gets at most half of a class.
	maxStreams   = 256
	maxCalls     = 4096
	maxBulkReads = 64
	maxPins      = 16

	// IOTimeout is the time in which a client must send a request, or read a message.
	IOTimeout = 10 * time.Second
)

// Loop runs callbacks on the event loop of a query.Service.
type Loop interface {
	Post(callback func())
}

// Config holds the dependencies of the API.
type Config struct {
	QueryLoop Loop
	Query     *query.Service
	Ingress   *ingress.Service
	Archive   *archive.Service  // Runs on QueryLoop.
	Ancestry  *ancestry.Service // Runs on QueryLoop.
	Genesis   *protocol.Genesis
	Release   protocol.Release
	// GetTransitions returns the transitions that close consecutive epochs. It must be thread-safe.
	GetTransitions func(from protocol.Epoch, limit int) []*protocol.EpochTransition
	// SubmitAction sends an action to the root chain as this validator's operation. It runs on RootLoop.
	SubmitAction func(rootchain.Action) error
	RootLoop     Loop
}

// service implements salvorav1connect.LedgerServiceHandler.
type service struct {
	Config
	network    protocol.NetworkID
	refusals   *refusalLimiter
	getGenesis func() (*salvorav1.GetGenesisResponse, error)

	membershipLimiter, statusLimiter *turnLimiter
}

// NewHandler returns the handler of all public endpoints.
func NewHandler(config Config) http.Handler {
	s := &service{Config: config, refusals: newRefusalLimiter(), network: config.Genesis.NetworkID(), getGenesis: newGenesisResponse(config.Genesis)}
	s.membershipLimiter, s.statusLimiter = newMembershipLimiter(), newStatusLimiter()
	_, handler := salvorav1connect.NewLedgerServiceHandler(s, newHandlerOptions())
	mux := newLedgerMux(handler)
	AddArchiveRoute(mux, len(config.Genesis.Shards), s.fetchSegment)
	mux.HandleFunc("/"+salvorav1connect.GatewayServiceName+"/", refuseGatewayCall)
	mux.HandleFunc("GET /ready", s.serveReady)
	return mux
}

func newHandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxStreamMessageBytes),
		connect.WithInterceptors(limitBalanceBytes()),
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithCompression("gzip", nil, nil), // Hashes and signatures do not compress.
	)
}

// newLedgerMux passes the calls of LedgerService to handler, within the limits of their classes.
func newLedgerMux(handler http.Handler) *http.ServeMux {
	unary := limitUnaryCall(handler, maxRequestBytes)
	bulk := limitConcurrency(unary, "bulk reads", maxBulkReads)

	mux := http.NewServeMux()
	mux.Handle("/"+salvorav1connect.LedgerServiceName+"/", limitConcurrency(unary, "reads", maxCalls))
	mux.Handle(salvorav1connect.LedgerServiceSubmitProcedure, limitConcurrency(unary, "submissions", maxCalls))
	mux.Handle(salvorav1connect.LedgerServiceSubmitStreamProcedure, limitConcurrency(extendReadTime(limitWriteTime(handler)), "streams", maxStreams))
	mux.Handle(salvorav1connect.LedgerServiceSubmitBatchProcedure, limitConcurrency(disableProxyBuffering(unary), "batches", maxCalls))
	mux.Handle(salvorav1connect.LedgerServiceGetGenesisProcedure, bulk)
	mux.Handle(salvorav1connect.LedgerServiceGetEpochStateProcedure, bulk)
	mux.Handle(salvorav1connect.LedgerServiceGetStateChunkProcedure, bulk)
	mux.Handle(salvorav1connect.LedgerServiceGetFinalBlocksProcedure, bulk)
	mux.Handle(salvorav1connect.LedgerServiceGetEpochTransitionsProcedure, limitConcurrency(unary, "transition reads", maxStreams))
	mux.Handle(salvorav1connect.LedgerServiceGetRootAncestorsProcedure, limitConcurrency(unary, "ancestor reads", maxStreams))
	mux.Handle(salvorav1connect.LedgerServicePinStateProcedure, limitConcurrency(limitUnaryCall(handler, maxStreamMessageBytes), "pins", maxPins))
	return mux
}

// limitConcurrency refuses a call at once if its client has used up its share of limit.
func limitConcurrency(next http.Handler, class string, limit int) http.Handler {
	return limitQueuedCalls(next, class, limit, min(3*limit, maxCalls))
}

// limitQueuedCalls is limitConcurrency with at most maxWaiterCount calls that wait for a slot.
func limitQueuedCalls(next http.Handler, class string, limit, maxWaiterCount int) http.Handler {
	slots := newClientSlots(limit, maxWaiterCount)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !slots.runInSlot(writer, request, func(request *http.Request) { next.ServeHTTP(writer, request) }) {
			WriteBusy(writer, request, fmt.Errorf("the client has used up its share of the limit of %d concurrent %s", limit, class))
		}
	})
}

// limitUnaryCall bounds the size of the request, and the time for which a slow client holds a slot. It reads the
// body itself, because Connect reports an oversized one as resource_exhausted.
func limitUnaryCall(next http.Handler, maxBytes int64) http.Handler {
	return http.MaxBytesHandler(limitWriteTime(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > maxBytes {
			writeOversized(writer, request, maxBytes)
			return
		}
		body, err := io.ReadAll(request.Body)
		switch _, isOversized := errors.AsType[*http.MaxBytesError](err); {
		case isOversized:
			writeOversized(writer, request, maxBytes)
		case err != nil:
			WriteUnavailable(writer, request, err)
		default:
			buffered := *request
			buffered.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(writer, &buffered)
		}
	})), maxBytes)
}

// requestBodyKey is the context key of a stream's http.Request.Body.
type requestBodyKey struct{}

// extendReadTime replaces the server's deadline for a whole request body by one that each message of a stream renews.
func extendReadTime(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request = request.WithContext(context.WithValue(request.Context(), requestBodyKey{}, request.Body))
		if request.ProtoMajor > 1 { // HTTP/1.1 has no bidirectional streams.
			request.Body = &deadlineReader{ReadCloser: request.Body, controller: http.NewResponseController(writer)}
		}
		next.ServeHTTP(writer, request)
	})
}

// deadlineReader keeps the read deadline over streamIdleTimeout ahead of each Read.
type deadlineReader struct {
	io.ReadCloser
	controller *http.ResponseController
	deadline   time.Time
}

func (r *deadlineReader) Read(data []byte) (int, error) {
	if time.Until(r.deadline) < streamIdleTimeout {
		r.deadline = time.Now().Add(streamIdleTimeout + IOTimeout)
		_ = r.controller.SetReadDeadline(r.deadline)
	}
	return r.ReadCloser.Read(data)
}

// disableProxyBuffering keeps nginx from holding a stream's messages until its buffer is full.
func disableProxyBuffering(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Accel-Buffering", "no")
		next.ServeHTTP(writer, request)
	})
}

// callLoop runs start on loop, and waits until it calls done or ctx ends. Only the first call counts.
func callLoop[T any](ctx context.Context, loop Loop, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	loop.Post(func() {
		if ctx.Err() != nil {
			return
		}
		start(func(value T, err error) {
			select {
			case results <- result{value, err}:
			default:
			}
		})
	})
	var received result
	select {
	case received = <-results:
	case <-ctx.Done():
		received.err = ctx.Err()
	}
	return received.value, convertError(received.err)
}
