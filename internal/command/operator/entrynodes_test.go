package operator

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// openWithoutFounders returns the operator of the only node that serves the API. The genesis does not list its URL.
func openWithoutFounders(t *testing.T) *Operator {
	server := httptest.NewUnstartedServer(nil)
	network := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, handler http.Handler) http.Handler {
		server.Config.Handler = handler
		return handler
	}})
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	t.Cleanup(server.Close)
	for id := range network.Genesis.Validators {
		network.StopServer(protocol.ValidatorID(id))
	}
	directory := filepath.Join(t.TempDir(), "validator")
	_, err := CreateDirectory(directory, network.Genesis, node.Config{APIListenAddress: server.Listener.Addr().String()})
	require.NoError(t, err)
	o, err := Open(filepath.Join(directory, ConfigFileName), 0, io.Discard)
	require.NoError(t, err)
	t.Cleanup(o.Close)
	return o
}

func TestOperatorUsesItsOwnNodeAfterAllFoundersHaveLeft(t *testing.T) {
	o := openWithoutFounders(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := o.GetStatus(ctx)
	require.NoError(t, err)
}

func TestTimeoutWithoutAnEpochStateNamesBootstrapURLs(t *testing.T) {
	o := openWithoutFounders(t)
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, err := o.GetStatus(ctx)
	require.ErrorContains(t, err, "bootstrap_urls")
}

func TestListEntryURLs(t *testing.T) {
	const founderURL, ownURL = "http://founder.example", "https://joiner.example"
	genesis := &protocol.Genesis{Validators: []protocol.ValidatorInfo{{APIURL: founderURL}, {}, {APIURL: "founder:7101"}}}
	for _, test := range []struct {
		config   node.Config
		expected []string
	}{
		{node.Config{}, []string{founderURL}},
		{node.Config{APIURL: new("")}, []string{founderURL}},
		{node.Config{APIListenAddress: ":7101", APIURL: new(ownURL)}, []string{founderURL, "http://localhost:7101"}},
		{node.Config{APIListenAddress: "[::]:7101"}, []string{founderURL, "http://localhost:7101"}},
		{node.Config{APIListenAddress: "[::1]:7101"}, []string{founderURL, "http://[::1]:7101"}},
		{node.Config{APIListenAddress: ":0"}, []string{founderURL}},
		{node.Config{APIListenAddress: ":7101", APIURL: new(ownURL), TLSCertificateFile: "tls.pem"}, []string{founderURL, ownURL}},
		{node.Config{APIListenAddress: ":7101", BootstrapURLs: []string{ownURL}}, []string{ownURL}},
	} {
		require.Equal(t, test.expected, listEntryURLs(&test.config, genesis))
	}
}

func TestJoinCostFollowsTheCurrentRules(t *testing.T) {
	o := openWithoutFounders(t)
	current, outdated := o.genesis.Parameters, *o.genesis
	outdated.Parameters.Bond += 1000
	o.genesis = &outdated
	cost, isCurrent := o.GetJoinCost(t.Context())
	require.True(t, isCurrent)
	require.LessOrEqual(t, cost, current.Bond+current.Fee+current.AccountPrice)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	genesisCost, isCurrent := o.GetJoinCost(ctx)
	require.False(t, isCurrent)
	require.Equal(t, current.Bond+1000+current.Fee+current.AccountPrice, genesisCost)
}
