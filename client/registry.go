package client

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

// maxUnknownDivisor bounds the share of the seats whose URLs the directory may lack, because an epoch's state is a large download.
const maxUnknownDivisor = 4

// addEndpoint returns the endpoint of a valid URL. One that only the registry names needs a public IP address, unless the network
// is private: a validator must not be able to send requests into the client's own network.
func (d *directory) addEndpoint(address string, isFromRegistry bool) *endpoint {
	if address = strings.TrimRight(address, "/"); d.byURL[address] == nil {
		node := newEndpoint(d.httpClient, address)
		node.id, node.needsPublicAddress = retry.NodeID(len(d.endpoints)), isFromRegistry && !d.isPrivateNetwork
		d.byURL[address], d.endpoints = node, append(d.endpoints, node)
	}
	return d.byURL[address]
}

func (d *directory) getEndpoint(id retry.NodeID) *endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.endpoints[id]
}

// listEntries returns the entry nodes; the caller must not modify the list.
func (d *directory) listEntries() []*endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.entries.endpoints
}

func (d *directory) listEntryIDs() (ids []retry.NodeID) {
	for _, node := range d.listEntries() {
		ids = append(ids, node.id)
	}
	return ids
}

// isRegistryOutdated takes one node's claim. A false one costs at most one download in an epoch.
func (d *directory) isRegistryOutdated(validators []*salvorav1.ValidatorStatus) bool {
	var seatCount, unknownCount int
	for id, validator := range validators {
		if address := strings.TrimRight(validator.GetApiUrl(), "/"); !validator.GetUnseated() && validateURL(address) == nil {
			if seatCount++; id >= len(d.validators) || d.validators[id] == nil || d.validators[id] != d.byURL[address] {
				unknownCount++
			}
		}
	}
	return maxUnknownDivisor*unknownCount > seatCount
}

// refreshRegistry takes the URLs from the verified state of the current epoch.
func (d *directory) refreshRegistry(minEpoch protocol.Epoch) {
	state, _ := d.fetchLaterState(d.ctx, minEpoch) // The next download of the committees repeats it.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isFetchingRegistry = false; state == nil {
		return
	}
	var seated []*endpoint
	d.validators, d.registryEpoch = make([]*endpoint, len(state.Validators)), state.Epoch
	for _, id := range rand.Perm(len(state.Validators)) {
		if validator := &state.Validators[id]; validateURL(validator.APIURL) == nil {
			d.validators[id] = d.addEndpoint(validator.APIURL, true)
			if validator.Membership.Status == rootchain.Seated && !slices.Contains(seated, d.validators[id]) {
				seated = append(seated, d.validators[id])
			}
		}
	}
	if !d.hasFixedEntries && len(seated) > 0 {
		d.entries.endpoints = seated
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
