package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/platform/crypto/edbulk"
	"github.com/salvora/salvora/internal/platform/parallel"
)

const (
	// requestInterval is the time over which the transfers of one request are scheduled.
	requestInterval = 5 * time.Millisecond
	// resultTimeout is also the latency of a transfer without a result.
	resultTimeout = 30 * time.Second
	startTimeout  = 2 * time.Minute
)

// report has the keys of `salvora bench`. Latency starts at the scheduled send time.
type report struct {
	Submitted           int     `json:"submitted"`
	Settled             int     `json:"settled"`
	Rejected            int     `json:"rejected"`
	Unresolved          int     `json:"unresolved"`
	SettleP50Millis     int64   `json:"settle_p50_ms"`
	SettleP99Millis     int64   `json:"settle_p99_ms"`
	ValidatorCPUSeconds float64 `json:"validator_cpu_seconds"` // Includes their start.
}

func runBenchmark(ctx context.Context, o options) (result *report, err error) {
	schedule, err := bench.GenerateSchedule(o.workload, uint64(o.accountCount))
	if err != nil {
		return nil, err
	}
	transfers, err := signSchedule(ctx, schedule, o.accountCount)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "cometbft-benchmark-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	// The end of any validator ends the others.
	ctx, stopValidators := context.WithCancel(ctx)
	var processes sync.WaitGroup
	var cpuTime atomic.Int64
	defer func() {
		stopValidators()
		if processes.Wait(); result != nil {
			result.ValidatorCPUSeconds = time.Duration(cpuTime.Load()).Seconds()
		}
	}()
	for index := range o.validatorCount {
		process := exec.CommandContext(ctx, os.Args[0], slices.Concat(os.Args[1:], []string{"--validator-directory", directory, "--validator-index", strconv.Itoa(index)})...)
		process.Stderr = os.Stderr
		if err := process.Start(); err != nil {
			return nil, err
		}
		processes.Go(func() {
			defer stopValidators()
			_ = process.Wait() // It was killed, or has printed its error.
			cpuTime.Add(int64(process.ProcessState.UserTime() + process.ProcessState.SystemTime()))
		})
	}
	client := &http.Client{Timeout: resultTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	for index := range o.validatorCount {
		if err := waitUntilReady(ctx, client, o.getAPIAddress(index)); err != nil {
			return nil, fmt.Errorf("validator %d is not ready: %w", index, err)
		}
	}
	return sendSchedule(o, client, schedule, transfers), nil
}

// signSchedule returns the concatenated transfers. They stay valid through the signing, the start and the load.
func signSchedule(ctx context.Context, schedule bench.Schedule, accountCount int) ([]byte, error) {
	addresses, err := deriveAddresses(ctx, accountCount)
	if err != nil {
		return nil, err
	}
	transfers, baseTime := make([]byte, len(schedule)*transferSize), time.Now().Add(startTimeout+resultTimeout)
	return transfers, parallel.RunBatches(ctx, len(schedule), cryptoBatchSize, func(start, end int) {
		requests := make([]edbulk.Request, end-start)
		for row := start; row < end; row++ {
			entry, t := schedule[row], transfer(transfers[row*transferSize:])
			copy(t, addresses[entry.Payer][:])
			copy(t[payeeOffset:], addresses[entry.Payee][:])
			binary.LittleEndian.PutUint64(t[amountOffset:], uint64(entry.Amount))
			binary.LittleEndian.PutUint64(t[idOffset:], uint64(row))
			binary.LittleEndian.PutUint64(t[expiryOffset:], uint64(baseTime.Add(entry.Offset).Unix()))
			requests[row-start] = edbulk.Request{Seed: deriveSeed(int(entry.Payer)), PublicKey: addresses[entry.Payer], Message: t.getHash()}
		}
		for index, signature := range edbulk.SignRequests(requests) {
			copy(transfers[(start+index)*transferSize+signatureOffset:], signature[:])
		}
	})
}

func waitUntilReady(ctx context.Context, client *http.Client, address string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, err := readBody(client.Get("http://" + address + "/ready")); err == nil { //nolint:bodyclose // readBody closes it.
			return nil
		}
	}
	return ctx.Err()
}

func readBody(response *http.Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

// sendSchedule sends each requestInterval's transfers to the next validator, whatever the earlier ones answer.
func sendSchedule(o options, client *http.Client, schedule bench.Schedule, transfers []byte) *report {
	result, latencies := &report{Submitted: len(schedule)}, make([]time.Duration, len(schedule))
	var mutex sync.Mutex
	var requests sync.WaitGroup
	startTime := time.Now()
	for start, requestIndex := 0, 0; start < len(schedule); requestIndex++ {
		first, end := start, start+1
		for end < len(schedule) && schedule[end].Offset < schedule[first].Offset+requestInterval {
			end++
		}
		time.Sleep(time.Until(startTime.Add(schedule[end-1].Offset)))
		requests.Go(func() {
			url, body := "http://"+o.getAPIAddress(requestIndex%o.validatorCount)+"/transfers", transfers[first*transferSize:end*transferSize]
			results, err := readBody(client.Post(url, "application/octet-stream", bytes.NewReader(body))) //nolint:bodyclose // readBody closes it.
			elapsed := time.Since(startTime)
			for row := first; row < end; row++ {
				if latencies[row] = elapsed - schedule[row].Offset; err != nil {
					latencies[row] = resultTimeout
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.Settled += bytes.Count(results, []byte{resultPaid})
			result.Rejected += bytes.Count(results, []byte{resultRejected})
		})
		start = end
	}
	requests.Wait()
	slices.Sort(latencies)
	result.Unresolved = result.Submitted - result.Settled - result.Rejected
	result.SettleP50Millis, result.SettleP99Millis = latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds()
	return result
}
