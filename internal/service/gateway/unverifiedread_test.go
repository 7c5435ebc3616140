package gateway_test

import (
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

func TestRepeatedReadThatOnlyTheCallerVerifiesGetsAnotherValidator(t *testing.T) {
	for method, body := range map[string]string{
		"GetEpochTransitions": `{}`, "GetEpochState": `{"epoch":1}`, "GetFinalBlocks": `{"shard":1,"from_height":1}`, "GetStateChunk": `{"shard":1,"height":1}`,
	} {
		t.Run(method, func(t *testing.T) {
			var wasAsked [2]atomic.Bool
			f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Header.Get("X-Forwarded-For") != "" && path.Base(request.URL.Path) == method {
						wasAsked[id].Store(true)
						if method == "GetEpochState" || method == "GetStateChunk" && id == 0 {
							_, _ = io.WriteString(writer, "{}")
							return
						} else if method == "GetStateChunk" { // Only the entry node has pinned the state.
							http.NotFound(writer, request)
							return
						}
					}
					next.ServeHTTP(writer, request)
				})
			}})
			f.payMerchant(1)
			f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
			f.startGateway()
			for range 4 {
				request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+"/salvora.v1.LedgerService/"+method, strings.NewReader(body))
				require.NoError(t, err)
				request.Header.Set("Content-Type", "application/json")
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				_, _ = io.Copy(io.Discard, response.Body)
				require.NoError(t, response.Body.Close())
				require.Equal(t, http.StatusOK, response.StatusCode)
			}
			require.True(t, wasAsked[0].Load() && wasAsked[1].Load())
		})
	}
}
