package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// operatorFixture is a cluster of four whose validator 0 is stopped, for the test to run it as an operator would.
type operatorFixture struct {
	*cluster.Cluster
	config     *node.Config
	configPath string
}

func newOperatorFixture(t *testing.T, clusterFlags ...string) (f operatorFixture) {
	directory := newClusterDirectory(t)
	clitest.RunCommand(t, append([]string{"cluster", "up", "--dir", directory, "--validators", "4", "--committees", "1", "--accounts", "10"}, clusterFlags...)...)
	var err error
	f.Cluster, err = cluster.Open(directory)
	require.NoError(t, err)
	require.NoError(t, f.Stop(0))
	f.configPath = filepath.Join(f.Validators[0].Directory, "config.toml")
	f.config, err = node.ReadConfig(f.configPath)
	require.NoError(t, err)
	return f
}

// startValidator runs validator 0 with the open-file limit of a login shell.
func (f operatorFixture) startValidator(t *testing.T) *os.Process {
	require.NoError(t, f.config.WriteFile(f.configPath))
	command := clitest.NewCommand(t, "validator", "--config", f.configPath)
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -n 1024 && exec "$0" "$@"`}, command.Args...)
	startCommand(t, command)
	return command.Process
}

func (f operatorFixture) requirePayment(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ledger := apitest.NewClient(t, client.Options{Genesis: f.Genesis, URLs: []string{f.Validators[0].APIURL}, DisableDirect: true})
	_, err := ledger.Pay(ctx, protocol.DeriveDevelopmentKey(0), protocol.DeriveDevelopmentKey(1).Public(), 1)
	require.NoError(t, err)
}

// waitForResponse polls url, like a health check that verifies no certificate, until its body matches pattern.
func waitForResponse(t *testing.T, url, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireResponse(t, url, pattern) }, time.Minute, 100*time.Millisecond)
}

func requireResponse(t require.TestingT, url, pattern string) {
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	response, err := (&http.Client{Transport: transport}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, pattern, string(body))
}

// openConnections sends request on each of count connections, from addressCount loopback addresses other than 127.0.0.1.
func openConnections(t *testing.T, address, request string, count, addressCount int) (conns []net.Conn) {
	for index := range count {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+index*addressCount/count))}}
		conn, err := dialer.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(2*time.Minute)))
		_, _ = io.WriteString(conn, request) // Fails if the server has already evicted conn.
		conns = append(conns, conn)
	}
	return conns
}

func TestValidatorVotesAndServesWithMoreConnectionsThanFileDescriptors(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has further loopback addresses by default")
	}
	t.Parallel()
	const connectionCount = 1100
	f := newOperatorFixture(t, "--epoch", "10m")
	f.startValidator(t)
	waitForResponse(t, f.Validators[0].APIURL+"/ready", "^ready")
	require.NoError(t, f.Stop(1)) // Every quorum now needs validator 0.

	address := f.config.APIListenAddress
	openConnections(t, address, "GET /ready HTTP/1.1\r\nHost: node\r\n\r\n", connectionCount, 1)
	refusal, err := io.ReadAll(openConnections(t, address, "GET /ready HTTP/1.0\r\n\r\n", 1, 1)[0])
	require.NoError(t, err)
	require.Regexp(t, `(?s) 429 .*busy: .* connections`, string(refusal))

	var conns []net.Conn
	for _, path := range []string{salvorav1connect.LedgerServiceGetBalanceProcedure, salvorav1connect.LedgerServiceSubmitStreamProcedure, "/ready"} {
		openConnections(t, f.config.PeerListenAddress, "", connectionCount, 50)
		conns = openConnections(t, address, "POST "+path+" HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n", connectionCount, 50)
		f.requirePayment(t)
	}
	for _, conn := range conns {
		_, err := io.Copy(io.Discard, conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the server still waits for a request body")
	}
	log, err := f.Validators[0].ReadLog()
	require.NoError(t, err)
	require.NotContains(t, string(log), syscall.EMFILE.Error())
}

// writeCertificate replaces the TLS files of config, and returns a pool that trusts only the new certificate.
func writeCertificate(t *testing.T, config *node.Config, expiry time.Time) *x509.CertPool {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: expiry.Add(-24 * time.Hour), NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	chain, pool := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), x509.NewCertPool()
	require.NoError(t, os.WriteFile(config.TLSCertificateFile, chain, 0o600))
	require.NoError(t, os.WriteFile(config.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	require.True(t, pool.AppendCertsFromPEM(chain))
	return pool
}

func TestValidatorReportsAnExpiredCertificateAndReloadsAtHangup(t *testing.T) {
	t.Parallel()
	f, directory := newOperatorFixture(t), t.TempDir()
	f.config.TLSCertificateFile, f.config.TLSKeyFile = filepath.Join(directory, "chain.pem"), filepath.Join(directory, "key.pem")
	f.config.LogFile = filepath.Join(directory, "log")
	expiry := time.Now().Add(-time.Hour)
	writeCertificate(t, f.config, expiry)
	process, readyURL := f.startValidator(t), "https://"+f.config.APIListenAddress+"/ready"
	waitForResponse(t, readyURL, "the TLS certificate expired")
	waitForResponse(t, "http://"+f.config.AdminListenAddress+"/metrics",
		regexp.QuoteMeta(fmt.Sprintf("salvora_tls_certificate_expiry_timestamp_seconds %v\n", float64(expiry.Unix()))))
	waitForResponse(t, "https://"+f.config.APIListenAddress+salvorav1connect.LedgerServiceGetNetworkStatusProcedure+"?encoding=json&message=%7B%7D", `"ready":\s*true`)
	waitForResponse(t, "http://"+f.config.AdminListenAddress+"/metrics", "salvora_ready 0\n")

	pool := writeCertificate(t, f.config, time.Now().Add(12*time.Hour))
	require.NoError(t, os.Rename(f.config.LogFile, f.config.LogFile+".old"))
	require.NoError(t, process.Signal(syscall.SIGHUP))
	waitForResponse(t, readyURL, "^ready")
	conn, err := tls.Dial("tcp", f.config.APIListenAddress, &tls.Config{RootCAs: pool})
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, f.config.LogFile) }, time.Minute, 10*time.Millisecond)
	oldLog, err := os.ReadFile(f.config.LogFile + ".old")
	require.NoError(t, err)
	require.Contains(t, string(oldLog), "the TLS certificate expired")
}

func TestOperatorSeesEarningsAndNoStaleHealth(t *testing.T) {
	t.Parallel()
	f := newOperatorFixture(t, "--epoch", "4s", "--fee", "4000")
	f.startValidator(t)
	readyURL, metricsURL := f.Validators[0].APIURL+"/ready", "http://"+f.config.AdminListenAddress+"/metrics"
	waitForResponse(t, readyURL, "^ready")
	// The validator was stopped in epoch 0, and gets no part of a fee until it has a work share.
	waitForResponse(t, metricsURL, `\nsalvora_epoch [1-9](?s:.*)\nsalvora_validator_work_share_ratio (1|0\.)`)
	f.requirePayment(t)
	ledger := apitest.NewClient(t, client.Options{Genesis: f.Genesis})
	var balance client.Balance
	require.Eventually(t, func() bool {
		balance, _ = ledger.GetBalance(t.Context(), f.Genesis.Validators[0].Identity)
		return balance.Amount > 0
	}, time.Minute, 100*time.Millisecond)
	waitForResponse(t, metricsURL, fmt.Sprintf(`salvora_validator_payout_units_total %d\n(?s:.*)salvora_validator_seated 1\n(?s:.*)salvora_validator_trust_ratio (1|0\.)`, balance.Amount))

	require.NoError(t, f.Kill(2, 3))
	waitForResponse(t, readyURL, "the root chain is stalled")
	waitForResponse(t, metricsURL, "salvora_worst_committee_condition 5")
	status := string(clitest.RunCommand(t, "status", "--genesis", getGenesisPath(f.Directory), "--url", f.Validators[0].APIURL, "--max-age", "1h"))
	require.Regexp(t, "^Not current: .*the root chain is stalled", status)
	require.NotContains(t, status, "healthy")
}
