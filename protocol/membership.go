package protocol

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// MembershipRequest is a validator's statement that it holds, or applies for, a seat at the addresses in
// Info, or that it exits. Any registered validator can carry it to the root chain.
type MembershipRequest struct {
	Info     ValidatorInfo
	Sequence uint64 // The number of earlier requests of Info.Identity that the root chain has recorded.
	IsExit   bool
	// Both keys sign: a proof of possession names no identity, so anyone could register a copy of it.
	IdentitySignature [64]byte
	VotingSignature   crypto.BLSSignature
}

// Code implements codec.Value.
func (r *MembershipRequest) Code(c *codec.Codec) {
	r.codeSignedFields(c)
	c.Fixed(r.IdentitySignature[:])
	r.VotingSignature.Code(c)
}

func (r *MembershipRequest) codeSignedFields(c *codec.Codec) {
	c.Version("membership request", 1)
	r.Info.Code(c)
	codec.Uint(c, &r.Sequence)
	c.Bool(&r.IsExit)
}

func (r *MembershipRequest) encodeMessage(network NetworkID) []byte {
	return network.encodeMessage(messageMembership, r.codeSignedFields)
}

// Sign sets both signatures.
func (r *MembershipRequest) Sign(network NetworkID, identity *SigningKey, voting *crypto.BLSSecretKey) {
	message := r.encodeMessage(network)
	r.IdentitySignature, r.VotingSignature = identity.Sign(message), voting.Sign(message)
}

// VerifyIdentity checks IdentitySignature alone, which needs no pairing.
func (r *MembershipRequest) VerifyIdentity(network NetworkID) error {
	if !crypto.VerifySignature(r.Info.Identity, r.encodeMessage(network), r.IdentitySignature) {
		return fmt.Errorf("membership request is not signed by %s for network %s", r.Info.Identity, network)
	}
	return nil
}

// Verify checks everything that needs no state.
func (r *MembershipRequest) Verify(network NetworkID) error {
	if err := r.VerifyIdentity(network); err != nil {
		return err
	}
	if err := r.Info.Verify(); err != nil {
		return err
	}
	if err := crypto.NewBLS().Verify([]crypto.BLSPublicKey{r.Info.VotingKey}, r.encodeMessage(network), r.VotingSignature); err != nil {
		return fmt.Errorf("membership request is not signed by its voting key: %w", err)
	}
	return nil
}

// Verify checks the syntax of the addresses, and the proof of possession (S2).
func (v *ValidatorInfo) Verify() error {
	if err := cmp.Or(v.CheckAddresses(), v.checkOwner()); err != nil {
		return err
	}
	return crypto.VerifyPossession(v.VotingKey, v.Possession)
}

// checkOwner refuses the addresses that no transfer may credit either.
func (v *ValidatorInfo) checkOwner() error {
	if v.Owner != (Address{}) && (v.Owner == GetBondAddress() || crypto.HasSmallOrder(v.Owner)) {
		return fmt.Errorf("owner is %s, expected the address of an account key", v.Owner)
	}
	return nil
}

// CheckAddresses checks the syntax of PeerAddress and APIURL.
func (v *ValidatorInfo) CheckAddresses() error {
	for _, address := range []string{v.PeerAddress, v.APIURL} {
		if len(address) > MaxEndpointSize || strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' }) {
			return fmt.Errorf("address is %.80q, expected at most %d printable ASCII characters without spaces", address, MaxEndpointSize)
		}
	}
	host, portText, _ := net.SplitHostPort(v.PeerAddress)
	if port, err := strconv.ParseUint(portText, 10, 16); v.PeerAddress != "" && (err != nil || port == 0 || host == "") {
		return fmt.Errorf("peer address is %q, expected host:port", v.PeerAddress)
	}
	if apiURL, err := url.Parse(v.APIURL); v.APIURL != "" && (err != nil || apiURL.Host == "" || apiURL.Scheme != "http" && apiURL.Scheme != "https") {
		return fmt.Errorf("API URL is %q, expected an http or https URL", v.APIURL)
	}
	return nil
}
