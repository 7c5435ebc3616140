// Package keys owns the secret key files of accounts and validators.
//
// A key file is JSON, is readable only by its owner, and is never overwritten.
package keys

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/jsonfile"
	"github.com/salvora/salvora/protocol"
)

const (
	fileVersion = 1
	maxFileSize = 16 << 10
)

// Validator holds the secret keys of one validator.
type Validator struct {
	Identity *crypto.SigningKey // authenticates connections and owns the reward account
	Voting   *crypto.BLSSecretKey
}

// GenerateAccount returns a new random account key.
func GenerateAccount() *crypto.SigningKey { return crypto.NewSigningKey(crypto.GenerateSeed()) }

// GenerateValidator returns new random validator keys.
func GenerateValidator() *Validator {
	return &Validator{Identity: GenerateAccount(), Voting: crypto.NewBLSSecretKey(crypto.GenerateSeed())}
}

// BuildInfo returns the validator's public registry entry.
func (v *Validator) BuildInfo(peerAddress, apiURL string) protocol.ValidatorInfo {
	return protocol.ValidatorInfo{
		Identity:    v.Identity.Public(),
		VotingKey:   v.Voting.Public(),
		Possession:  v.Voting.ProvePossession(),
		PeerAddress: peerAddress,
		APIURL:      apiURL,
	}
}

// WriteAccount creates an account key file.
func WriteAccount(path string, key *crypto.SigningKey) error {
	return writeFile(path, keyFile{SigningSeed: new(secret(key.Seed()))})
}

// ReadAccount reads an account key file, or the identity key of a validator key file.
func ReadAccount(path string) (*crypto.SigningKey, error) {
	return readFile(path, (*keyFile).parseSigningKey)
}

// WriteValidator creates a validator key file.
func WriteValidator(path string, validator *Validator) error {
	return writeFile(path, keyFile{
		SigningSeed: new(secret(validator.Identity.Seed())),
		VotingKey:   new(secret(validator.Voting.Bytes())),
	})
}

// ReadValidator reads a validator key file.
func ReadValidator(path string) (*Validator, error) {
	return readFile(path, func(file *keyFile) (*Validator, error) {
		identity, identityErr := file.parseSigningKey()
		voting, votingErr := file.parseVotingKey()
		return &Validator{Identity: identity, Voting: voting}, errors.Join(identityErr, votingErr)
	})
}

type keyFile struct {
	Version     int     `json:"version"`
	SigningSeed *secret `json:"signing_seed,omitempty"`
	VotingKey   *secret `json:"voting_key,omitempty"`
}

type secret [32]byte

func (s *secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText keeps the text out of its error, which may be logged.
func (s *secret) UnmarshalText(text []byte) error {
	if crypto.DecodeHex(s[:], text, "secret") != nil {
		return fmt.Errorf("secret is not %d hexadecimal digits", 2*len(s))
	}
	return nil
}

func (f *keyFile) parseSigningKey() (*crypto.SigningKey, error) {
	if f.SigningSeed == nil {
		return nil, errors.New("signing_seed is missing")
	}
	return crypto.NewSigningKey(*f.SigningSeed), nil
}

func (f *keyFile) parseVotingKey() (*crypto.BLSSecretKey, error) {
	if f.VotingKey == nil {
		return nil, errors.New("voting_key is missing")
	}
	return crypto.ParseBLSSecretKey(f.VotingKey[:])
}

// ReadSecret returns the content of a key file of any format. It refuses a file that other users can access.
func ReadSecret(path string) ([]byte, error) {
	switch info, err := os.Stat(path); {
	case err != nil:
		return nil, fmt.Errorf("read key file: %w", err)
	case !info.Mode().IsRegular() || info.Size() > maxFileSize:
		return nil, fmt.Errorf("read key file %s: expected a regular file of at most %d bytes", path, maxFileSize)
	case !isPrivate(info):
		return nil, fmt.Errorf("read key file %s: mode %04o gives other users access, expected 0600 or 0440", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}

// isPrivate also accepts read access for the group of a file that is read-only or has another owner: that is how
// systemd credentials, Kubernetes secrets and the ssl-cert group give a service its key.
func isPrivate(info os.FileInfo) bool {
	mode := info.Mode().Perm()
	if status, hasOwner := info.Sys().(*syscall.Stat_t); mode&0o200 == 0 || hasOwner && int(status.Uid) != os.Geteuid() {
		mode &^= 0o040
	}
	return mode&0o077 == 0
}

func readFile[Key any](path string, parseKey func(*keyFile) (*Key, error)) (key *Key, err error) {
	data, err := ReadSecret(path)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			key, err = nil, fmt.Errorf("read key file %s: %w", path, err)
		}
	}()
	var file keyFile
	if err := jsonfile.Decode(data, &file); err != nil {
		return nil, err
	}
	if file.Version != fileVersion {
		return nil, fmt.Errorf("version is %d, expected %d", file.Version, fileVersion)
	}
	return parseKey(&file)
}

// writeFile syncs the file and its directory, because a lost key cannot be replaced.
func writeFile(path string, content keyFile) error {
	content.Version = fileVersion
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	defer directory.Close()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	if err := errors.Join(json.NewEncoder(file).Encode(content), file.Sync(), file.Close(), directory.Sync()); err != nil {
		return errors.Join(fmt.Errorf("write key file: %w", err), os.Remove(path))
	}
	return nil
}
