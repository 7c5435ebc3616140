package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

const nginxConfig = `daemon off;
master_process off;
pid nginx.pid;
error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path body;
	proxy_temp_path proxy;
	fastcgi_temp_path fastcgi;
	scgi_temp_path scgi;
	uwsgi_temp_path uwsgi;
	server {
		listen %s;
		location / { proxy_pass %s; }
	}
}`

// startNginx returns the URL of a reverse proxy with default settings.
func startNginx(t *testing.T, upstreamURL string) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfig, listener.Addr(), upstreamURL), 0o600))
	command := exec.Command("nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = t.Output()
	startCommand(t, command)
	url := "http://" + listener.Addr().String()
	waitForResponse(t, url+"/ready", "^ready")
	return url
}

func writePayerKey(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "payer.json")
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", path)
	return path
}

func TestBalancePayAndWatchWorkThroughNginx(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not in PATH; .ci/run provides it")
	}
	t.Parallel()
	f, keyPath := newGatewayFixture(t), writePayerKey(t)
	genesisPath := filepath.Join(f.directory, "genesis.json")
	genesis, err := protocol.ReadGenesis(genesisPath)
	require.NoError(t, err)
	gatewayURL := startNginx(t, "http://"+f.address)
	require.NoError(t, f.process.Process.Signal(syscall.SIGHUP)) // A reload must not stop the gateway.

	for index, url := range []string{gatewayURL, startNginx(t, genesis.Validators[0].APIURL)} {
		payee := protocol.Address(protocol.DeriveDevelopmentKey(uint64(index + 1)).Public()).String()
		addFlags := func(arguments ...string) []string { return append(arguments, "--genesis", genesisPath, "--url", url) }
		// The timeout is shorter than the time in which an idle feed fills nginx's buffer.
		watch := clitest.NewCommand(t, addFlags("watch", "--gateway", gatewayURL, "--cursor", "genesis", "--timeout", "20s", payee)...)
		output, err := watch.StdoutPipe()
		require.NoError(t, err)
		watch.Stderr = t.Output()
		startCommand(t, watch)

		clitest.RunCommand(t, addFlags("pay", "--key", keyPath, "--to", payee, "--amount", "25")...)
		require.Equal(t, fmt.Sprint(protocol.DevelopmentBalance+25), strings.TrimSpace(string(clitest.RunCommand(t, addFlags("balance", payee, newAfterFlag(t, f.directory))...))))
		line, err := bufio.NewReader(output).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "received 25")
	}
}

func TestPayerWithAWrongClockPaysOrIsToldBeforeSigning(t *testing.T) {
	t.Parallel()
	payee := protocol.Address(protocol.DeriveDevelopmentKey(1).Public()).String()
	listArguments := func(networkLead time.Duration) []string {
		network := apitest.NewNetwork(t, apitest.Options{ClockOffset: networkLead})
		genesis, err := network.Genesis.Marshal()
		require.NoError(t, err)
		genesisPath := filepath.Join(t.TempDir(), "genesis.json")
		require.NoError(t, os.WriteFile(genesisPath, genesis, 0o400))
		return []string{"pay", "--genesis", genesisPath, "--key", writePayerKey(t), "--to", payee, "--amount", "1"}
	}
	clitest.RequireFailure(t, "the local clock is ahead of the network", listArguments(-time.Hour)...)
	arguments := listArguments(time.Hour)
	clitest.RequireFailure(t, "the local clock is wrong", arguments...)
	clitest.RunCommand(t, append(arguments, "--max-age", "2h")...)
}
