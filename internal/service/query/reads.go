package query

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// GetBalance reads address from a final state that reflects after, which must pass
// receipt.ValidateTokens, and every block that this node knows to be final.
func (s *Service) GetBalance(caller Caller, address protocol.Address, after []protocol.Token, timeout time.Duration, done func(*ProvenBalance, error)) {
	s.GetHold(caller, address, protocol.Hash{}, after, timeout, done)
}

// GetHold is GetBalance, and also reads the hold of address with holdHash unless that is zero.
func (s *Service) GetHold(
	caller Caller, address protocol.Address, holdHash protocol.Hash, after []protocol.Token, timeout time.Duration, done func(*ProvenBalance, error),
) {
	if err := s.CheckStarted(); err != nil {
		done(nil, err)
		return
	}
	shard := s.roots.getState().Slots.GetOwner(address)
	known := receipt.NewHeightToken(s.roots.getState().Height, shard, s.roots.getState().GetHead(shard).Height)
	after = receipt.RemoveImpliedSlotVersions(after)
	c := &call{caller: caller, Request: Request{Operation: OperationBalance, Shard: shard, Timeout: timeout, After: append([]protocol.Token{known}, after...), Address: address, Hold: holdHash}}
	c.onFailure = func(err error) { done(nil, err) }
	c.onSlotChange = func(slots *protocol.SlotMap) {
		if c.hasMoved(slots, address) {
			s.router.finishCall(c)
			s.GetHold(caller, address, holdHash, after, s.router.getRemainingTime(c), done)
		}
	}
	c.onResponse = func(response *Response) error {
		if response.Balance == nil {
			return errors.New("response has no balance")
		}
		balance, err := response.Balance.Verify(address, append(c.After, receipt.NewHeightToken(0, shard, c.MinHeight)))
		if err = cmp.Or(err, balance.CheckHold(holdHash)); err == nil {
			done(&ProvenBalance{Balance: balance, Proof: response.Balance}, nil)
		}
		return err
	}
	s.router.startCall(c)
}

// ProvenBalance is the result of GetBalance.
type ProvenBalance struct {
	receipt.Balance
	Proof *receipt.BalanceProof
}

// GetHeads proves the head of every shard at this node's root height.
func (s *Service) GetHeads() ([]*protocol.HeaderProof, error) {
	update := s.roots.getLatest()
	if !s.roots.isSynced() || update.Proof == nil {
		return nil, fmt.Errorf("%w: validator %d has not caught up with the root chain", ErrUnavailable, s.config.Self)
	}
	heads := make([]*protocol.HeaderProof, len(update.State.Shards))
	for shard, record := range update.State.Shards {
		heads[shard], _ = update.ProveHeader(record.Head.Shard, record.Head.Height)
	}
	return heads, nil
}

// GetStateChunk reads a chunk of the state of shard, which must exist, at height. The caller verifies it
// with ledger.DecodeChunk.
func (s *Service) GetStateChunk(caller Caller, shard protocol.ShardID, height protocol.Height, index uint32, done func([]byte, error)) {
	request := Request{Operation: OperationChunk, Shard: shard, MinHeight: height, Height: height, Index: index}
	s.startBulkRead(caller, request, func(data [][]byte) { done(data[0], nil) }, func(err error) {
		done(nil, fmt.Errorf("%w (chunk %d of the state at height %d)", err, index, height))
	})
}

// BlockPage is the result of GetFinalBlocks.
type BlockPage struct {
	Blocks [][]byte // Encoded and consecutive, up to Head at most. The caller verifies their hash chain.
	Head   *protocol.HeaderProof
}

// GetFinalBlocks reads one page of the final blocks of shard, which must exist, starting at from.
func (s *Service) GetFinalBlocks(caller Caller, shard protocol.ShardID, from protocol.Height, done func(*BlockPage, error)) {
	heads, err := s.GetHeads()
	if err != nil {
		done(nil, err)
		return
	}
	head := heads[shard]
	if from > head.Header.Height || head.Header.IsInactive() {
		done(&BlockPage{Head: head}, nil)
		return
	}
	s.startBulkRead(caller, Request{Operation: OperationBlocks, Shard: shard, Height: from}, func(data [][]byte) {
		done(&BlockPage{Blocks: data[:min(protocol.Height(len(data)), head.Header.Height-from+1)], Head: head}, nil)
	}, func(err error) { done(nil, fmt.Errorf("%w (blocks from height %d)", err, from)) })
}

func (s *Service) startBulkRead(caller Caller, request Request, onData func([][]byte), onFailure func(error)) {
	if err := s.CheckStarted(); err != nil {
		onFailure(err)
		return
	}
	request.Timeout = DefaultTimeout
	s.router.startCall(&call{caller: caller, Request: request, onFailure: onFailure, onResponse: func(response *Response) error {
		if len(response.Data) == 0 {
			return errors.New("response has no data")
		}
		onData(response.Data)
		return nil
	}})
}
