// Package protocol owns the data that validators and clients must agree on byte for byte: transfers,
// blocks, certificates, proofs and the genesis file, with their canonical encoding, hashing and
// verification. docs/protocol.md specifies the part that a light client needs, without reference to Go.
//
// Each type's Code method defines its encoding, and testdata/vectors.json fixes it. A validator signs the network id,
// a type byte and the fields that a Message method of NetworkID names. internal/platform/crypto/domain.go lists the
// hash domains. A proof of possession signs the 96 bytes of its key with the tag
// BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_.
//
// # The genesis
//
// The file is the JSON form of Genesis, with keys, signatures and hashes in hexadecimal. The network id is the first 16
// bytes of H(10, Genesis). The root committee of epoch 0 has Parameters.GetRootSize members, which are drawn from the
// 64-bit outputs of ChaCha8Rand, the generator of math/rand/v2:
//
//	random = ChaCha8Rand(H(25, H(25, H(24, network_id), be64(1)), be64(1)))
//	ids = 0 .. validator count - 1
//	for i in 0 .. root_size - 1:
//	    swap ids[i] and ids[i + floor(random.next() * (length(ids) - i) / 2^64)]
//	members = the first root_size of ids, sorted
//
// # Predecessors
//
// Accounts keep their debit counts in a new genesis; those start at 0 after formats 1 to 3. Genesis.Timestamp is above
// every block time of the predecessors, unless their clocks were ahead.
//
// The file NETWORK_ID.outcomes beside the genesis has the SHA-256 digest Predecessor.OutcomesHash. It is a sorted
// sequence of records of 33 bytes:
//
//   - A body hash, and 1 if that transfer was committed or 0 if it was rejected.
//   - 22 zeros, a slot as be16, a watermark as be64, and 2. It replaces Predecessor.Watermark for that slot.
//   - The ReplayKey of an outcome, 16 zeros, and 3.
//
// An absent transfer whose valid_until is above its slot's watermark never executed. It is a conflict if the file has
// its ReplayKey. Otherwise it is expired, or pruned if it has a dated id of format 3 whose window starts at or below the
// watermark. A payment proof of version 3 holds only a transfer, and is valid if its signature is and the file lists it
// as committed.
//
// # Text forms
//
// A FeedCursor names its chain by a root block, as HEIGHT-TIME-ID. One of the form c2.NETWORK.OFFSETS detects no fork.
//
//	c4.NETWORK.OFFSETS~ROOT_BLOCK
//
// A verifying client's FeedCursor holds an AccountCursor too. A gateway accepts it as the start of a feed:
//
//	c3.NETWORK.OFFSETS~KIND~TAG~BALANCE~DEBIT_COUNT~COVERAGE~TIME~BOUND~GAP~ROOT_BLOCK
//
// COVERAGE is the fields of Coverage, joined by dots, and GAP is "gap" or empty.
//
// t1.ROOT_HEIGHT.SOURCE.DESTINATION.POSITION[.SLOT_VERSION] is a Token that names only a height, and so detects no fork.
package protocol
