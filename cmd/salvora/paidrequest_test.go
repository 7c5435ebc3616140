package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

var (
	paidAgentCount = flag.Int("paid-agents", 20, "agents that each make 20 paid requests a second")
	paidPhaseTime  = flag.Duration("paid-phase", 2*time.Second, "duration of each phase of their load")
)

const (
	// paidServerCommand makes the test binary run runPaidServer.
	paidServerCommand = "paid-server"
	requestPrice      = 3
	merchantIndex     = 999
)

func checkServerStep(err error) {
	if err != nil {
		panic(err)
	}
}

// runPaidServer prints its address, and captures everything at SIGTERM.
func runPaidServer(clusterDirectory, address string) {
	c, err := cluster.Open(clusterDirectory)
	checkServerStep(err)
	ledger, err := client.New(client.Options{Genesis: c.Genesis})
	checkServerStep(err)
	server, err := x402.NewServer(x402.ServerOptions{
		Ledger: ledger, CaptureKey: protocol.DeriveDevelopmentKey(merchantIndex), Directory: clusterDirectory + "/vouchers", CaptureInterval: 8 * time.Second,
	})
	checkServerStep(err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "answer") })
	http.Handle("/free", handler)
	http.Handle("/paid", server.RequirePayment(requestPrice, handler))
	listener, err := net.Listen("tcp", address)
	checkServerStep(err)
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	fmt.Println(listener.Addr())
	go func() { checkServerStep(http.Serve(listener, nil)) }()
	<-ctx.Done()
	checkServerStep(server.CaptureAll(context.Background()))
	checkServerStep(server.Close())
	os.Exit(0)
}

func startPaidServer(t *testing.T, clusterDirectory, address string) (*exec.Cmd, string) {
	command := clitest.NewCommand(t, paidServerCommand, clusterDirectory, address)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	startCommand(t, command)
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return command, strings.TrimSpace(line)
}

// paidAgent repeats each request until it is served.
type paidAgent struct {
	*http.Client
	hold        *protocol.Hold
	servedCount int
}

func (a *paidAgent) fetchAnswer(ctx context.Context, url string) {
	for ; ctx.Err() == nil; realtime.Sleep(ctx, 10*time.Millisecond) {
		if response, err := a.Get(url); err == nil {
			body, _ := io.ReadAll(response.Body)
			if response.Body.Close(); string(body) == "answer" {
				return
			}
		}
	}
}

// runAgents sends 20 requests a second from each agent while during runs, and returns their sorted latencies.
func runAgents(ctx context.Context, agents []*paidAgent, url string, during func()) (latencies []time.Duration) {
	const interval = 50 * time.Millisecond
	var running sync.WaitGroup
	byAgent := make([][]time.Duration, len(agents))
	loadContext, stopLoad := context.WithCancel(ctx)
	for index, agent := range agents {
		running.Go(func() {
			next := time.Now().Add(interval * time.Duration(index) / time.Duration(len(agents)))
			for ; realtime.Sleep(loadContext, time.Until(next)); next = next.Add(interval) {
				start := time.Now()
				agent.fetchAnswer(ctx, url)
				if byAgent[index] = append(byAgent[index], time.Since(start)); strings.HasSuffix(url, "/paid") {
					agent.servedCount++
				}
			}
		})
	}
	during()
	stopLoad()
	running.Wait()
	return slices.Sorted(slices.Values(slices.Concat(byAgent...)))
}

func TestS30PaidRequestsSurviveAServerKillAndAStalledCommittee(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t, "--accounts", "1000", "--epoch", "1h", "--validators", "16", "--committees", "4", "--round", "250ms")
	c, err := cluster.Open(f.directory)
	require.NoError(t, err)
	server, address := startPaidServer(t, f.directory, "127.0.0.1:0")
	agents, merchant := make([]*paidAgent, *paidAgentCount), getDevelopmentAddress(merchantIndex)
	var opens sync.WaitGroup
	for index := range agents {
		opens.Go(func() {
			voucherKey := protocol.DeriveDevelopmentKey(uint64(1<<40 + index))
			hold, _, err := f.ledger.OpenHold(f.ctx, protocol.DeriveDevelopmentKey(uint64(index)), client.HoldOptions{
				Amount: 100_000, Payees: []protocol.Address{merchant}, Duration: time.Hour, VoucherKey: new(protocol.Address(voucherKey.Public())),
				ChargeReserve: new(protocol.Amount(100)),
			})
			assert.NoError(t, err)
			transport, err := x402.NewTransport(x402.TransportOptions{
				Base: new(http.Transport), Network: c.Genesis.NetworkID(), VoucherKey: voucherKey, MaxPrice: requestPrice, Holds: []*protocol.Hold{hold},
			})
			assert.NoError(t, err)
			agents[index] = &paidAgent{Client: &http.Client{Transport: transport}, hold: hold, servedCount: 1}
			agents[index].fetchAnswer(f.ctx, "http://"+address+"/paid")
		})
	}
	opens.Wait()
	runPhase := func(name, path string, during func()) {
		latencies := runAgents(f.ctx, agents, "http://"+address+path, during)
		t.Logf("%s: %d requests, p50 %s, p99 %s", name, len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	}
	waitPhase := func() { time.Sleep(*paidPhaseTime) }
	runPhase("free", "/free", waitPhase)
	runPhase("paid", "/paid", waitPhase)

	status, err := c.GetStatus(f.ctx)
	require.NoError(t, err)
	var stalled []int
	for _, validator := range status.Validators {
		if validator.Committee == int(f.ledger.GetShard(agents[0].hold.Payer)) {
			stalled = append(stalled, validator.Index)
		}
	}
	require.NoError(t, c.Signal(syscall.SIGSTOP, stalled...))
	runPhase("stalled", "/paid", waitPhase)
	runPhase("killed", "/paid", func() {
		for range 3 {
			time.Sleep(*paidPhaseTime / 4)
			require.NoError(t, server.Process.Kill())
			_ = server.Wait() // It reports the kill.
			server, _ = startPaidServer(t, f.directory, address)
		}
		waitPhase()
	})
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	time.Sleep(time.Second)
	require.NoError(t, c.Signal(syscall.SIGCONT, stalled...))
	require.NoError(t, server.Wait())

	heads, err := f.ledger.GetHeads(f.ctx, c.GetRecentTokens(f.ctx)...)
	require.NoError(t, err)
	servedCount, transferCount := 0, 0
	for index, agent := range agents {
		state, err := f.ledger.GetHold(f.ctx, agent.hold)
		require.NoError(t, err)
		assert.EqualValues(t, agent.servedCount*requestPrice, agent.hold.Amount-state.Remaining, "agent %d at root height %d", index, heads.RootHeight)
		servedCount, transferCount = servedCount+agent.servedCount, transferCount+int(state.Payer.DebitCount)
	}
	f.waitUntil("the merchant's credits", func() bool {
		balance, err := f.ledger.GetBalance(f.ctx, merchant)
		return err == nil && balance.Amount == protocol.Amount(protocol.DevelopmentBalance+servedCount*requestPrice)
	})
	t.Logf("%d paid requests took %d transfers", servedCount, transferCount)
}
