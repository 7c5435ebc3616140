package nodepool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// maxUnknownDivisor bounds the share of the seats whose URLs the pool may lack, because an epoch's state is a large download.
const maxUnknownDivisor = 4

// addEndpoint returns the endpoint of a valid URL. One that only the registry names needs a public IP address, unless the network
// is private: a validator must not be able to send requests into the client's own network.
func (p *Pool) addEndpoint(address string, isFromRegistry bool) *Endpoint {
	if address = strings.TrimRight(address, "/"); p.byURL[address] == nil {
		node := newEndpoint(p.httpClient, address)
		node.ID, node.needsPublicAddress = retry.NodeID(len(p.endpoints)), isFromRegistry && !p.isPrivateNetwork
		p.byURL[address], p.endpoints = node, append(p.endpoints, node)
	}
	return p.byURL[address]
}

// GetEndpoint takes an id that the pool has given out.
func (p *Pool) GetEndpoint(id retry.NodeID) *Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.endpoints[id]
}

// ListEntries returns the entry nodes; the caller must not modify the list.
func (p *Pool) ListEntries() []*Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.entries.endpoints
}

// ListEntryIDs is ListEntries for retry.Tracker.
func (p *Pool) ListEntryIDs() (ids []retry.NodeID) {
	for _, node := range p.ListEntries() {
		ids = append(ids, node.ID)
	}
	return ids
}

// isRegistryOutdated takes one node's claim. A false one costs at most one download in an epoch.
func (p *Pool) isRegistryOutdated(validators []*salvorav1.ValidatorStatus) bool {
	var seatCount, unknownCount int
	for id, validator := range validators {
		if address := strings.TrimRight(validator.GetApiUrl(), "/"); !validator.GetUnseated() && validateURL(address) == nil {
			if seatCount++; id >= len(p.validators) || p.validators[id] == nil || p.validators[id] != p.byURL[address] {
				unknownCount++
			}
		}
	}
	return maxUnknownDivisor*unknownCount > seatCount
}

// refreshRegistry takes the URLs from the verified state of the current epoch.
func (p *Pool) refreshRegistry(minEpoch protocol.Epoch) {
	state, _ := p.fetchLaterState(p.Context, minEpoch) // The next download of the committees repeats it.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFetchingRegistry = false; state == nil {
		return
	}
	var seated []*Endpoint
	p.validators, p.registryEpoch = make([]*Endpoint, len(state.Validators)), state.Epoch
	for _, id := range rand.Perm(len(state.Validators)) {
		if validator := &state.Validators[id]; validateURL(validator.APIURL) == nil {
			p.validators[id] = p.addEndpoint(validator.APIURL, true)
			if validator.Membership.Status == rootchain.Seated && !slices.Contains(seated, p.validators[id]) {
				seated = append(seated, p.validators[id])
			}
		}
	}
	if !p.hasFixedEntries && len(seated) > 0 {
		p.entries.endpoints = seated
	}
}

// isPrivateNetwork reports whether genesis is for development, or names only IP addresses that are not public.
func isPrivateNetwork(genesis *protocol.Genesis) bool {
	return genesis.Parameters.Development || !slices.ContainsFunc(genesis.Validators, func(validator protocol.ValidatorInfo) bool {
		parsed, err := url.Parse(validator.APIURL)
		if err != nil || validator.APIURL == "" {
			return false
		}
		address, err := netip.ParseAddr(parsed.Hostname())
		return err != nil || isPublicAddress(address)
	})
}

func isPublicAddress(address netip.Addr) bool {
	address = address.Unmap()
	return address.IsGlobalUnicast() && !address.IsPrivate() && !netip.MustParsePrefix("100.64.0.0/10").Contains(address)
}

// publicAddressKey marks the context of a request that may dial only a public IP address.
type publicAddressKey struct{}

// checkDialedAddress is a net.Dialer.ControlContext, so it sees the result of the name lookup.
func checkDialedAddress(ctx context.Context, _, address string, _ syscall.RawConn) error {
	if ctx.Value(publicAddressKey{}) == nil {
		return nil
	}
	if parsed, err := netip.ParseAddrPort(address); err != nil || !isPublicAddress(parsed.Addr()) {
		return fmt.Errorf("the registry names %s, expected a public IP address", address)
	}
	return nil
}

// ListDialable returns every node that the options let the client dial. An element may be nil; the caller must not modify the list.
func (p *Pool) ListDialable() []*Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isDirect {
		return p.entries.endpoints
	}
	return p.validators
}

// NewUnlistedEndpoint returns a node that shares the pool's connections, but that the pool never selects.
func (p *Pool) NewUnlistedEndpoint(address string) (*Endpoint, error) {
	if err := validateURL(address); err != nil {
		return nil, err
	}
	return newEndpoint(p.httpClient, address), nil
}
