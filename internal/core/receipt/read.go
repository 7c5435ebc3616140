package receipt

import "github.com/salvora/salvora/protocol"

// Read is one attempt of a Session to read a balance.
type Read struct {
	// Tokens are the `after` tokens of the request.
	Tokens []protocol.Token

	session *Session
	address protocol.Address
	shard   protocol.ShardID // The owner for which Tokens were selected.
	extra   []protocol.Token
}

// NewRead starts a read of address that must reflect session and extra, which must pass ValidateTokens.
func NewRead(session *Session, address protocol.Address, extra ...protocol.Token) *Read {
	shard := session.GetOwner(address)
	extra = append(RemoveImpliedSlotVersions(extra), NewHeightToken(session.GetRootHeight(), shard, 0))
	r := &Read{session: session, address: address, shard: shard, extra: extra}
	r.Tokens = r.getTokens(shard)
	return r
}

// getTokens returns what an answer of shard must reflect. The session's root height implies its slot version.
func (r *Read) getTokens(shard protocol.ShardID) []protocol.Token {
	tokens := r.session.GetTokens(shard, r.extra...)
	for index := range tokens {
		tokens[index].SlotVersion = 0
	}
	return raiseSlotVersion(tokens, shard, GetSlotVersion(r.extra))
}

// AcceptProof verifies an answer and records it in the session. The caller must have verified proof.Final.
// An answer from a new owner can fail with ErrBehind although its node is honest; the next Read then has
// that owner's tokens.
func (r *Read) AcceptProof(proof *BalanceProof) (Balance, error) {
	balance, err := proof.Verify(r.address, r.Tokens)
	if err != nil {
		return Balance{}, err
	}
	if header := &proof.Final.Header; header.Shard != r.shard {
		r.session.RecordOwner(r.address, header)
		if err := CheckReadable(&proof.Final, r.address, r.getTokens(header.Shard)); err != nil {
			return Balance{}, err
		}
	}
	return balance, r.session.AcceptRead(r.address, balance)
}
