package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/salvora/salvora/internal/service/node"
)

// DefaultBasePort applies when Options.BasePort is zero.
const DefaultBasePort = 7100

const (
	loopbackHost = "127.0.0.1"
	// Loopback ports lie below the ephemeral range, so an outbound connection
	// cannot take the port of a stopped validator.
	firstLoopbackPort    = 11000
	defaultEphemeralPort = 32768
	maxPortAttempts      = 4 * (defaultEphemeralPort - firstLoopbackPort)
)

// Indices of validatorAddress.ports.
const (
	peerPort = iota
	apiPort
	adminPort
	portsPerValidator
)

type validatorAddress struct {
	host           string
	ports          [portsPerValidator]int
	isOutboundOnly bool
}

func (a validatorAddress) getPeerAddress() string {
	if a.isOutboundOnly {
		return ""
	}
	return joinHostPort(a.host, a.ports[peerPort])
}

func (a validatorAddress) getAPIURL() string {
	return "http://" + joinHostPort(a.host, a.ports[apiPort])
}

// getListenAddress returns a loopback address unless other machines must reach the port.
func (a validatorAddress) getListenAddress(portIndex int) string {
	if a.isOutboundOnly && portIndex == peerPort {
		return ""
	}
	listenHost := ""
	if node.IsLoopback(a.host) {
		listenHost = a.host
	} else if portIndex == adminPort {
		listenHost = loopbackHost
	}
	return joinHostPort(listenHost, a.ports[portIndex])
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// assignHostAddresses derives addresses from options alone, so that every machine agrees on them.
// Ports are unique across hosts, so several entries of Hosts may name one machine.
func assignHostAddresses(options Options) ([]validatorAddress, error) {
	basePort := cmp.Or(options.BasePort, DefaultBasePort)
	if maxBasePort := math.MaxUint16 + 1 - portsPerValidator*options.ValidatorCount; basePort < 1 || basePort > maxBasePort {
		return nil, fmt.Errorf("base port %d is outside the range [1, %d] for %d validators", basePort, maxBasePort, options.ValidatorCount)
	}
	addresses := make([]validatorAddress, options.ValidatorCount)
	for index := range addresses {
		host := strings.ToLower(strings.TrimSpace(options.Hosts[options.getHostIndex(index)]))
		if host == "" || strings.ContainsAny(host, ":/@?# ") && net.ParseIP(host) == nil {
			return nil, fmt.Errorf("host %q is not a host name or an IP address without a port", host)
		}
		addresses[index].host = host
		for portIndex := range portsPerValidator {
			addresses[index].ports[portIndex] = basePort + portsPerValidator*index + portIndex
		}
	}
	return addresses, nil
}

// countLoopbackPorts returns the size of the range from firstLoopbackPort. It ends earlier on a Linux
// machine whose ephemeral range starts below the default, provided that requiredCount ports remain.
func countLoopbackPorts(requiredCount int) int {
	var ephemeralPort int
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &ephemeralPort); err != nil || ephemeralPort < firstLoopbackPort+requiredCount {
		ephemeralPort = defaultEphemeralPort
	}
	return min(ephemeralPort, defaultEphemeralPort) - firstLoopbackPort
}

// portReservation holds free ports while a cluster is created, so that a concurrent creation skips them.
type portReservation struct{ listeners []net.Listener }

// assignAddresses takes further loopback ports from the cursor in place of those that are in use.
func (r *portReservation) assignAddresses(ctx context.Context, options Options) ([]validatorAddress, error) {
	if len(options.Hosts) > 0 {
		return assignHostAddresses(options)
	}
	addresses := make([]validatorAddress, options.ValidatorCount)
	portCount := portsPerValidator * len(addresses)
	rangeSize := countLoopbackPorts(portCount)
	var offset, endOffset int
	for range maxPortAttempts {
		if missingCount := portCount - len(r.listeners); offset == endOffset {
			offset = advancePortCursor(ctx, missingCount, rangeSize)
			endOffset = offset + missingCount
		}
		port := firstLoopbackPort + offset%rangeSize
		offset++
		listener, err := net.Listen("tcp", joinHostPort(loopbackHost, port))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("reserve %d loopback ports: %w", portCount, err)
		}
		address := &addresses[len(r.listeners)/portsPerValidator]
		address.host, address.ports[len(r.listeners)%portsPerValidator] = loopbackHost, port
		if r.listeners = append(r.listeners, listener); len(r.listeners) == portCount {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("found %d free loopback ports, but %d validators need %d", len(r.listeners), len(addresses), portCount)
}

func (r *portReservation) release() {
	for _, listener := range r.listeners {
		_ = listener.Close()
	}
}
