package operator

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestAbsentRegistrationIsNotJudgedByAnEarlierEpoch(t *testing.T) {
	const replayedCallCount = 4
	var headsCallCount atomic.Int64
	var recordOnce sync.Once
	firstHeads := httptest.NewRecorder()
	network := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != salvorav1connect.LedgerServiceGetHeadsProcedure || headsCallCount.Add(1) > replayedCallCount {
				next.ServeHTTP(writer, request)
				return
			}
			recordOnce.Do(func() { next.ServeHTTP(firstHeads, request) })
			maps.Copy(writer.Header(), firstHeads.Header())
			_, _ = writer.Write(firstHeads.Body.Bytes())
		})
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	observer := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	oldState, err := observer.AwaitEpochState(ctx, func(*client.EpochState) (bool, error) { return true, nil })
	require.NoError(t, err)
	endEpoch := func(last protocol.Epoch) {
		var epoch protocol.Epoch
		require.Eventually(t, func() bool {
			network.Do(func(simulation *querytest.Network) {
				epoch = simulation.Chain.State.Epoch
				simulation.IsReshuffling = epoch <= last
			})
			return epoch > last
		}, time.Minute, 10*time.Millisecond)
	}
	endEpoch(oldState.Epoch)

	directory := filepath.Join(t.TempDir(), "validator")
	_, err = CreateDirectory(directory, network.Genesis, node.Config{})
	require.NoError(t, err)
	o, err := Open(filepath.Join(directory, ConfigFileName), 0, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	request := &protocol.MembershipRequest{Info: o.keys.BuildInfo("", ""), IsExit: true}
	require.NoError(t, o.submitRequest(ctx, oldState, request), "the caller must continue with a later state")

	_, err = o.Exit(ctx)
	require.ErrorContains(t, err, "no validator has identity")

	state, err := o.client.AwaitEpochState(ctx, func(*client.EpochState) (bool, error) { return true, nil })
	require.NoError(t, err)
	endEpoch(state.Epoch + 1)
	require.ErrorContains(t, o.submitRequest(ctx, state, request), "no validator has identity", "a state from after the start suffices, although epochs have passed")
}

func TestRefusedRequestIsJudgedByALaterEpoch(t *testing.T) {
	network := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceSubmitMembershipProcedure {
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeInvalidArgument, errors.New("the request has executed")))
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	directory := filepath.Join(t.TempDir(), "validator")
	_, err := CreateDirectory(directory, network.Genesis, node.Config{})
	require.NoError(t, err)
	o, err := Open(filepath.Join(directory, ConfigFileName), 0, io.Discard)
	require.NoError(t, err)
	defer o.Close()
	state, err := o.client.GetEpochState(ctx, 0)
	require.NoError(t, err)
	owner := protocol.DeriveDevelopmentKey(0)
	state.Validators[0].Owner = owner.Public()
	request := &protocol.OwnerRequest{OwnerApproval: protocol.OwnerApproval{Identity: state.Validators[0].Identity, ValidUntil: state.Timestamp.Add(time.Hour)}}
	request.Sign(state.Network, owner)
	network.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	require.NoError(t, o.submitOwnerRequest(ctx, state, request), "the caller must continue with a later state")
}
