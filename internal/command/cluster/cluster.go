// Package cluster owns development clusters: a directory that holds a genesis and each validator's
// configuration, keys, data and log, and the background processes that run from it.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

// Names of the entries of a cluster's directory, and of each validator's directory in it.
const (
	lockFileName            = "cluster.lock"
	validatorsDirectoryName = "validators"

	configFileName    = "config.toml"
	keysDirectoryName = "keys"
	keyFileName       = "validator.json"
	dataDirectoryName = "data"
	limitsFileName    = "limits.json"
	logFileName       = "log"
	pidFileName       = "pid"
	cpuTimeFileName   = "cpu-seconds"
)

// Cluster controls this machine's validators of one cluster. All its state is in its directory, so
// any process can open it. Its methods are safe for concurrent use.
type Cluster struct {
	Directory  string // absolute
	Genesis    *protocol.Genesis
	Validators []Validator // by index, those of other machines included

	// GetArguments, if set, returns further command-line arguments for the validator at index.
	GetArguments func(index int) []string
	// IsExpectedProblem, if set, selects the problems that Up and WaitReady ignore.
	IsExpectedProblem func(problem string) bool
	// Progress, if set, receives progress lines.
	Progress io.Writer

	// isNew is true from Create until the end of the first start of validators.
	isNew   bool
	network protocol.NetworkID
}

// Validator describes one validator of a cluster.
type Validator struct {
	Index     int
	APIURL    string
	Local     bool   // runs on this machine
	Directory string // exists only if Local
}

// GetDataDirectory returns the directory that the validator can rebuild from its peers.
func (v *Validator) GetDataDirectory() string { return v.getPath(dataDirectoryName) }

func (v *Validator) getPath(name string) string { return filepath.Join(v.Directory, name) }

// Open opens the cluster in directory. The error wraps fs.ErrNotExist if there is none.
func Open(directory string) (*Cluster, error) {
	if isReplacementInterrupted(directory) {
		return nil, fmt.Errorf("the migration of cluster %s is incomplete; repeat \"salvora migrate\"", directory)
	}
	networkGenesis, err := protocol.ReadGenesis(filepath.Join(directory, genesis.FileName))
	if err != nil {
		return nil, fmt.Errorf("open cluster %s: %w", directory, err)
	}
	if directory, err = getCanonicalPath(directory); err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory, Genesis: networkGenesis, network: networkGenesis.NetworkID()}
	for index, info := range ListRunnableValidators(networkGenesis) {
		validator := Validator{Index: index, APIURL: info.APIURL, Directory: getValidatorDirectory(directory, index)}
		_, err := os.Stat(validator.Directory)
		validator.Local = err == nil
		c.Validators = append(c.Validators, validator)
	}
	if err := c.openJoiners(); err != nil {
		return nil, err
	}
	// A released validator of another machine is probably stopped, and no command should wait for it.
	for len(c.Validators) > len(networkGenesis.Validators) && !c.Validators[len(c.Validators)-1].Local {
		c.Validators = c.Validators[:len(c.Validators)-1]
	}
	return c, nil
}

// ListRunnableValidators returns the seated and the released validators of networkGenesis, by index.
func ListRunnableValidators(networkGenesis *protocol.Genesis) []protocol.ValidatorInfo {
	return slices.Concat(networkGenesis.Validators, networkGenesis.Membership.Released)
}

// getCanonicalPath gives a cluster one path, because that of its configuration identifies a process.
func getCanonicalPath(directory string) (string, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

// StopAnyFormat is Down for a cluster whose genesis this release need not be able to read.
func StopAnyFormat(directory string) error {
	directory, err := getCanonicalPath(directory)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(filepath.Join(directory, validatorsDirectoryName))
	c := &Cluster{Directory: directory}
	for index, entry := range entries {
		c.Validators = append(c.Validators, Validator{Index: index, Local: true, Directory: filepath.Join(directory, validatorsDirectoryName, entry.Name())})
	}
	return errors.Join(err, c.Down())
}

func getValidatorDirectory(clusterDirectory string, index int) string {
	return filepath.Join(clusterDirectory, validatorsDirectoryName, strconv.Itoa(index))
}

// ListLocal returns the indices of this machine's validators.
func (c *Cluster) ListLocal() []int {
	var indices []int
	for _, validator := range c.Validators {
		if validator.Local {
			indices = append(indices, validator.Index)
		}
	}
	return indices
}

func (c *Cluster) checkLocal(indices []int) error {
	for _, index := range indices {
		if index < 0 || index >= len(c.Validators) || !c.Validators[index].Local {
			return fmt.Errorf("cluster %s has no validator %d on this machine", c.Directory, index)
		}
	}
	return nil
}

// lockDirectory serializes the creation of a cluster and the start of its processes.
func lockDirectory(ctx context.Context, directory string) (io.Closer, error) {
	lock := flock.New(filepath.Join(directory, lockFileName))
	if _, err := lock.TryLockContext(ctx, pollInterval); err != nil {
		return nil, fmt.Errorf("lock cluster %s: %w", directory, err)
	}
	return lock, nil
}

func reportProgress(progress io.Writer, format string, arguments ...any) {
	if progress != nil {
		fmt.Fprintf(progress, format+"\n", arguments...)
	}
}
