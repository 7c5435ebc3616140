package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// replacedIdentitySuffix follows the next key file's path in that of the file with two identities: that of the next keys, and the
// one that they are to replace. It says nothing about other keys, such as those of "key validator".
const replacedIdentitySuffix = ".replaces"

// KeyFiles holds the content of a validator's two key files. Only a registry says which keys are in use.
type KeyFiles struct {
	Current *keys.Validator
	Next    *keys.Validator // Nil unless that file is readable.
}

// GetNextKeyFile returns the path of the keys that are to replace those in KeyFile.
func (c *Config) GetNextKeyFile() string { return c.KeyFile + ".next" }

// GetRetiredKeyFile returns the path at which PromoteNextKeys leaves the keys of identity.
func (c *Config) GetRetiredKeyFile(identity protocol.Address) string {
	return fmt.Sprintf("%s.%s", c.KeyFile, identity)
}

// ReadKeyFiles reads KeyFile last, because the next keys may be moved there meanwhile.
func (c *Config) ReadKeyFiles() (files KeyFiles, err error) {
	files.Next, _ = keys.ReadValidator(c.GetNextKeyFile()) // CreateNextKeys reports a damaged file.
	files.Current, err = keys.ReadValidator(c.KeyFile)
	return files, err
}

// Select returns the first keys whose identity isListed accepts, or nil.
func (f KeyFiles) Select(isListed func(protocol.Address) bool) *keys.Validator {
	for _, secrets := range []*keys.Validator{f.Current, f.Next} {
		if secrets != nil && isListed(secrets.Identity.Public()) {
			return secrets
		}
	}
	return nil
}

// SelectRegistered returns the keys that the registry of state lists, or nil.
func (f KeyFiles) SelectRegistered(state *rootchain.State) *keys.Validator {
	return f.Select(func(identity protocol.Address) bool {
		_, isRegistered := state.FindIdentity(identity)
		return isRegistered
	})
}

// Find returns the keys of identity, or nil.
func (f KeyFiles) Find(identity protocol.Address) *keys.Validator {
	return f.Select(func(other protocol.Address) bool { return other == identity })
}

// CreateNextKeys returns the keys that are to replace those of current, and generates them unless their file holds some that
// isUsable accepts. A restored file may hold keys that were made for an earlier identity. It is then kept like a retired one.
func (c *Config) CreateNextKeys(current protocol.Address, isUsable func(identity protocol.Address, isForCurrent bool) bool) (next *keys.Validator, err error) {
	path := c.GetNextKeyFile()
	err = c.editKeyFiles(func() error {
		record, _ := os.ReadFile(path + replacedIdentitySuffix) // Format 4 wrote no such file.
		recorded, replaced, _ := strings.Cut(string(record), " ")
		if stored, err := keys.ReadValidator(path); err == nil {
			identity := protocol.Address(stored.Identity.Public())
			if isUsable(identity, recorded != identity.String() || replaced == current.String()) {
				next = stored
				return nil
			}
			if err := storage.MovePath(path, c.GetRetiredKeyFile(identity)); err != nil {
				return err
			}
		}
		if info, err := os.Lstat(path); err == nil && info.Size() == 0 { // Its writer was killed.
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		if err := keys.WriteValidator(path, keys.GenerateValidator()); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if next, err = keys.ReadValidator(path); err != nil {
			return err
		}
		return os.WriteFile(path+replacedIdentitySuffix, fmt.Appendf(nil, "%s %s", protocol.Address(next.Identity.Public()), current), 0o600)
	})
	return next, err
}

// PromoteNextKeys moves the next keys to KeyFile if they are those of identity, which a registry has listed. The old keys
// remain under their identity's name, because their account may hold funds.
func (c *Config) PromoteNextKeys(identity protocol.Address) error {
	return c.editKeyFiles(func() error {
		files, err := c.ReadKeyFiles()
		if err != nil || files.Next == nil || files.Next.Identity.Public() != identity {
			return err
		}
		retired := protocol.Address(files.Current.Identity.Public())
		path := c.GetRetiredKeyFile(retired)
		if err := os.Link(c.KeyFile, path); err != nil {
			if kept, readErr := keys.ReadValidator(path); readErr != nil || kept.Identity.Public() != retired {
				return fmt.Errorf("keep the retired keys: %w", err)
			}
		}
		return storage.MovePath(c.GetNextKeyFile(), c.KeyFile)
	})
}

// editKeyFiles runs edit under a lock, because the validator and any number of commands move the same files.
func (c *Config) editKeyFiles(edit func() error) error {
	directory, err := os.Open(filepath.Dir(c.KeyFile))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	return edit()
}
