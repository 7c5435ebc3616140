package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
)

const (
	dialInterval = 250 * time.Millisecond
	// loadLead is the time from the choice of the load time until the load. The schedule is sorted meanwhile.
	loadLead = 6 * time.Second
)

// partResult is what a machine found out about its own validators.
type partResult struct {
	Violations    []string
	EventLog      string
	PeakMemoryMiB int
}

// barrier keeps the machines of one run in the same phase. The load machine has a connection to each of
// Placement.Hosts. They exchange, in order: the genesis time, readiness, the load time and a partResult. The load
// machine closes the connections when its checks have ended. Without Placement.LoadAddress there are none.
type barrier []barrierConnection

type barrierConnection struct {
	net.Conn
	decoder *json.Decoder
}

// openBarrier returns when all machines are connected. The connections close when ctx ends.
func openBarrier(ctx context.Context, p Placement) (b barrier, err error) {
	if p.LoadAddress == "" {
		return nil, nil
	}
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	count, connect := 1, func() (net.Conn, error) { return dialUntilConnected(startCtx, p.LoadAddress) }
	if !p.IsValidatorHost() {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", p.LoadAddress)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(startCtx, func() { _ = listener.Close() })
		count, connect = len(p.Hosts), listener.Accept
	}
	for len(b) < count {
		connection, err := connect()
		if err != nil {
			return nil, fmt.Errorf("%d of %d connections at the load address %s: %w", len(b), count, p.LoadAddress, err)
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		b = append(b, barrierConnection{connection, json.NewDecoder(connection)})
	}
	return b, nil
}

func dialUntilConnected(ctx context.Context, address string) (net.Conn, error) {
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil || !realtime.Sleep(ctx, dialInterval) {
			return connection, err
		}
	}
}

func (b barrier) sendValue(value any) error {
	for _, connection := range b {
		if err := json.NewEncoder(connection).Encode(value); err != nil {
			return fmt.Errorf("machine %v has left the run: %w", connection.RemoteAddr(), err)
		}
	}
	return nil
}

// receiveValues waits for the next value on every connection of b.
func receiveValues[T any](b barrier) ([]T, error) {
	values := make([]T, len(b))
	for index, connection := range b {
		if err := connection.decoder.Decode(&values[index]); err != nil {
			return nil, fmt.Errorf("machine %v has left the run: %w", connection.RemoteAddr(), err)
		}
	}
	return values, nil
}

// shareTime returns the load machine's proposal on every machine.
func (r *runner) shareTime(proposal time.Time) (time.Time, error) {
	if len(r.barrier) == 0 || !r.placement.IsValidatorHost() {
		return proposal, r.barrier.sendValue(proposal)
	}
	times, err := receiveValues[time.Time](r.barrier)
	if err != nil {
		return time.Time{}, err
	}
	return times[0], nil
}

// connectMachines opens the barrier and sets the genesis time.
func (r *runner) connectMachines(ctx context.Context) (err error) {
	if r.barrier, err = openBarrier(ctx, r.placement); err != nil {
		return err
	}
	if len(r.barrier) > 0 && r.placement.GenesisTime.IsZero() {
		r.placement.GenesisTime = time.Now().Truncate(time.Second)
	}
	r.placement.GenesisTime, err = r.shareTime(r.placement.GenesisTime)
	return err
}

// selectLoadTime is called by each machine when it is ready. With a barrier, it waits for all others.
func (r *runner) selectLoadTime() (_ time.Time, err error) {
	if r.placement.IsValidatorHost() {
		err = r.barrier.sendValue(true)
	} else {
		_, err = receiveValues[bool](r.barrier)
	}
	if err != nil {
		return time.Time{}, err
	}
	if earliest := time.Now().Add(loadLead); len(r.barrier) > 0 && r.placement.LoadTime.Before(earliest) {
		return r.shareTime(earliest)
	}
	return r.shareTime(r.placement.LoadTime)
}

// collectParts adds the results of the other machines to report, and returns the event logs of all machines with validators.
func (r *runner) collectParts(report *Report) (eventLogs []string) {
	if len(r.cluster.ListLocal()) > 0 {
		eventLogs = []string{r.readEventLog(report)}
	}
	parts, err := receiveValues[partResult](r.barrier)
	if err != nil {
		report.addViolation("%v", err)
	}
	for index, part := range parts {
		for _, violation := range part.Violations {
			report.addViolation("machine %v: %s", r.barrier[index].RemoteAddr(), violation)
		}
		report.PeakMemoryMiB = max(report.PeakMemoryMiB, part.PeakMemoryMiB)
		eventLogs = append(eventLogs, part.EventLog)
	}
	return eventLogs
}
