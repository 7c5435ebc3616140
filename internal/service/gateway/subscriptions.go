package gateway

import (
	"sync"

	"github.com/salvora/salvora/protocol"
)

// subscriptions tells each feed when a new block may hold one of its events, so that an idle feed reads the store only
// for its heartbeats. The zero value is ready, and is safe for concurrent use.
type subscriptions struct {
	mutex     sync.RWMutex
	byAddress map[protocol.Address]map[chan struct{}]struct{}
}

// subscribeAccount returns a channel that holds a value if address has had a block since the last receive.
func (s *subscriptions) subscribeAccount(address protocol.Address) (_ <-chan struct{}, cancel func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byAddress == nil {
		s.byAddress = make(map[protocol.Address]map[chan struct{}]struct{})
	}
	if s.byAddress[address] == nil {
		s.byAddress[address] = make(map[chan struct{}]struct{})
	}
	changed := make(chan struct{}, 1)
	s.byAddress[address][changed] = struct{}{}
	return changed, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if delete(s.byAddress[address], changed); len(s.byAddress[address]) == 0 {
			delete(s.byAddress, address)
		}
	}
}

// notifyAccounts takes blocks that the store has.
func (s *subscriptions) notifyAccounts(blocks []*protocol.ShardBlock) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	addresses := make(map[protocol.Address]struct{})
	addAddress := func(address protocol.Address) {
		if s.byAddress[address] != nil {
			addresses[address] = struct{}{}
		}
	}
	for _, block := range blocks {
		for _, payout := range block.Body.Payouts {
			addAddress(payout.Payee)
		}
		for _, transfer := range block.Body.Transfers {
			addAddress(transfer.Payer)
			for _, payment := range transfer.Payments {
				addAddress(payment.Payee)
			}
		}
	}
	for address := range addresses {
		for changed := range s.byAddress[address] {
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	}
}
