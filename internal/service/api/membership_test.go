package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// inlineLoop runs each callback in the goroutine that posts it.
type inlineLoop struct{ mutex sync.Mutex }

func (l *inlineLoop) Post(callback func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	callback()
}

func TestFloodOfMembershipRequestsDelaysAnotherClientByOneRequestEach(t *testing.T) {
	const flooderCount = 8
	f := querytest.NewFixture(t, querytest.Options{})
	keys, request := genesis.DeriveValidatorKeys(0, 0), &protocol.MembershipRequest{Info: f.Chain.Genesis.Validators[0], IsExit: true}
	request.Sign(f.Chain.State.Network, keys.Identity, keys.Voting)
	body, err := proto.Marshal(&salvorav1.SubmitMembershipRequest{Request: codec.Encode(request)})
	require.NoError(t, err)

	synctest.Test(t, func(t *testing.T) {
		loop, actionCount, startTime := new(inlineLoop), 0, time.Now()
		handler := NewHandler(Config{QueryLoop: loop, RootLoop: loop, Query: f.Member.Service, Genesis: f.Chain.Genesis, SubmitAction: func(rootchain.Action) error {
			actionCount++
			return nil
		}})
		submitRequest := func(ctx context.Context, index int) int {
			call := httptest.NewRequestWithContext(ctx, http.MethodPost, salvorav1connect.LedgerServiceSubmitMembershipProcedure, bytes.NewReader(body))
			call.Header.Set("Content-Type", "application/proto")
			call.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", index)
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, call)
			return recorder.Code
		}
		ctx, cancel := context.WithCancel(t.Context())
		var flooders sync.WaitGroup
		defer flooders.Wait()
		defer cancel()
		for index := range 4 * flooderCount {
			flooders.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					submitRequest(ctx, index%flooderCount)
				}
			})
		}
		for range 3 {
			time.Sleep(333 * time.Millisecond)
			callTime := time.Now()
			require.Equal(t, http.StatusOK, submitRequest(ctx, flooderCount))
			require.LessOrEqual(t, time.Since(callTime), (flooderCount+1)*time.Second/maxMembershipRate)
		}
		loop.Post(func() {
			require.LessOrEqual(t, float64(actionCount), maxMembershipRate*(1+time.Since(startTime).Seconds()))
		})
	})
}
