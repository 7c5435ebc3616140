// Package protocol owns the data that validators and clients must agree on byte for byte: transfers,
// blocks, certificates, proofs and the genesis file, with their canonical encoding, hashing and
// verification. docs/protocol.md specifies the same formats without reference to Go.
package protocol
