package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// keyOperator is the operator of a validator whose first keys are its owner.
type keyOperator struct {
	*openNetwork
	*node.Config
	configPath, ownerPath string
}

type nextKeysOutput struct {
	Identity     string
	NextIdentity string `json:"next_identity"`
}

func (n *openNetwork) newKeyOperator(configPath string) *keyOperator {
	config, err := node.ReadConfig(configPath)
	require.NoError(n.t, err)
	o := &keyOperator{n, config, configPath, filepath.Join(n.t.TempDir(), "owner.json")}
	require.NoError(n.t, os.Link(config.KeyFile, o.ownerPath))
	return o
}

func (o *keyOperator) prepareNextKeys() nextKeysOutput {
	waitForLaggingValidators(o.t, o.Directory)
	return clitest.RunJSONCommand[nextKeysOutput](o.t, "validator", "next-keys", "--config", o.configPath)
}

func (o *keyOperator) signApproval(identity string, flags ...string) string {
	arguments := []string{"validator", "approve", "--key", o.ownerPath, "--genesis", getGenesisPath(o.Directory), "--identity", identity}
	return clitest.RunJSONCommand[struct{ Approval string }](o.t, append(arguments, flags...)...).Approval
}

func (o *keyOperator) runOperator(name string, flags ...string) operator.Status {
	waitForLaggingValidators(o.t, o.Directory)
	return clitest.RunJSONCommand[operator.Status](o.t, append([]string{"validator", name, "--config", o.configPath}, flags...)...)
}

// submitReplacement is a "replace-keys" that is killed after its request.
func (o *keyOperator) submitReplacement(identities nextKeysOutput) {
	approval, err := operator.ParseApproval(o.signApproval(identities.Identity, "--new-identity", identities.NextIdentity))
	require.NoError(o.t, err)
	next, err := keys.ReadValidator(o.GetNextKeyFile())
	require.NoError(o.t, err)
	request := protocol.NewKeyReplacement(o.Genesis.NetworkID(), *approval, next.Identity, next.Voting)
	o.awaitEpoch(func(state *rootchain.State) bool {
		_, isReplaced := state.FindIdentity(approval.NewIdentity)
		if !isReplaced {
			// Once the request has executed, every node refuses a repetition, and the client retries it until ctx ends.
			ctx, cancel := context.WithTimeout(o.t.Context(), 5*time.Second)
			defer cancel()
			_ = o.client.SubmitOwnerRequest(ctx, request)
		}
		return isReplaced
	})
}

func (o *keyOperator) waitUntilKeysMove() {
	require.Eventually(o.t, func() bool {
		_, err := os.Stat(o.GetNextKeyFile())
		return os.IsNotExist(err)
	}, time.Minute, 50*time.Millisecond)
}

// backUpFiles returns a function that restores the files at paths.
func backUpFiles(t *testing.T, paths ...string) (restore func()) {
	contents := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents[path] = content
	}
	return func() {
		for path, content := range contents {
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestS28ValidatorCompletesItsKeyReplacementWithoutTheCommand(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 4, "--committees", "1")
	configPath, apiURL, joinEpoch := n.joinValidator()
	for _, founder := range n.Validators { // "next-keys" may read the registry from any of them.
		n.waitForEpoch(founder.APIURL, joinEpoch)
	}
	o, process := n.newKeyOperator(configPath), startProcess(t, "validator", "--config", configPath)
	require.NoError(t, os.WriteFile(o.GetNextKeyFile(), nil, 0o600)) // As a killed "next-keys" leaves it.
	first := o.prepareNextKeys()
	require.Equal(t, first, o.prepareNextKeys())
	restoreBothFiles := backUpFiles(t, o.KeyFile, o.GetNextKeyFile())
	o.submitReplacement(first)
	o.waitUntilKeysMove()
	require.FileExists(t, o.KeyFile+"."+first.Identity)

	require.NoError(t, process.Process.Signal(os.Interrupt))
	require.NoError(t, process.Wait())
	restoreBothFiles()
	require.Equal(t, first.NextIdentity, o.runOperator("status").Identity.String())
	second := o.prepareNextKeys()
	require.Equal(t, first.NextIdentity, second.Identity)
	require.NotEqual(t, first.NextIdentity, second.NextIdentity)

	t.Run("restored next keys that are in use, or were made for an earlier identity, are not offered", func(t *testing.T) {
		active, err := os.ReadFile(o.KeyFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(o.GetNextKeyFile(), active, 0o600))
		third := o.prepareNextKeys()
		require.NotEqual(t, third.Identity, third.NextIdentity)

		require.NoError(t, os.WriteFile(o.GetNextKeyFile()+".replaces", []byte(first.NextIdentity+" "+first.Identity), 0o600))
		require.Equal(t, third, o.prepareNextKeys(), "the record is of other keys")

		require.NoError(t, os.WriteFile(o.GetNextKeyFile()+".replaces", []byte(third.NextIdentity+" "+first.Identity), 0o600))
		require.NotEqual(t, third.NextIdentity, o.prepareNextKeys().NextIdentity)
		require.FileExists(t, o.KeyFile+"."+third.NextIdentity)
	})

	restoreBothFiles()
	require.NoError(t, os.RemoveAll(o.DataDirectory))
	startProcess(t, "validator", "--config", configPath)
	waitForResponse(t, apiURL+"/ready", "^ready")
	require.NoFileExists(t, o.GetNextKeyFile())

	founder := n.newKeyOperator(filepath.Join(n.Validators[0].Directory, "config.toml"))
	approval := founder.signApproval(n.Genesis.Validators[0].Identity.String(), "--new-identity", first.NextIdentity)
	clitest.RequireFailure(t, "no keys were replaced", "validator", "replace-keys", "--config", configPath, "--approval", approval)
}

// Only three of the four founders' seats can remain, so the second exit waits.
func TestS28CommandsFollowAValidatorAcrossItsKeyReplacement(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 4, "--committees", "1")
	leaver, o := n.newKeyOperator(filepath.Join(n.Validators[0].Directory, "config.toml")), n.newKeyOperator(filepath.Join(n.Validators[1].Directory, "config.toml"))
	leaver.runOperator("exit")
	n.awaitEpoch(func(state *rootchain.State) bool { return state.Validators[0].Membership.Status == rootchain.Exited })

	identities := o.prepareNextKeys()
	restoreOldKeys, exitApproval := backUpFiles(t, o.KeyFile), o.signApproval(identities.Identity, "--exit")
	require.Contains(t, o.runOperator("exit", "--approval", exitApproval).ExitWait, "keeps at least 3")
	o.submitReplacement(identities)
	require.Equal(t, identities.NextIdentity, o.runOperator("exit", "--approval", exitApproval).Identity.String())

	o.waitUntilKeysMove()
	restoreOldKeys()
	require.Equal(t, identities.NextIdentity, o.prepareNextKeys().Identity)
}

// The reverted validators can reach no API of the holder.
func TestS6QuorumRevertedToRetiredKeysResumesTheChainOfAHolder(t *testing.T) {
	t.Parallel()
	const amount = 250
	for _, outboundOnlyCount := range []string{"0", "1"} {
		t.Run("outbound-only "+outboundOnlyCount, func(t *testing.T) {
			t.Parallel()
			n := startOpenNetwork(t, 4, "--committees", "1", "--outbound-only", outboundOnlyCount)
			var quorum []int
			for index, info := range n.Genesis.Validators {
				if info.PeerAddress != "" && len(quorum) < 3 {
					quorum = append(quorum, index)
				}
			}
			n.awaitEpoch(func(state *rootchain.State) bool { return state.Epoch > 0 })
			var operators []*keyOperator
			var reverts, restores []func()
			pauseValidators(t, n.Cluster, quorum...)
			for _, index := range quorum {
				operators = append(operators, n.newKeyOperator(filepath.Join(n.Validators[index].Directory, "config.toml")))
				reverts = append(reverts, takeDiskSnapshot(t, n.Validators[index].Directory))
			}
			require.NoError(t, n.Signal(syscall.SIGCONT, quorum...))
			for _, o := range operators {
				identities := o.prepareNextKeys()
				o.runOperator("replace-keys", "--approval", o.signApproval(identities.Identity, "--new-identity", identities.NextIdentity))
				restores = append(restores, backUpFiles(t, o.KeyFile))
			}
			payerPath, payeePath := filepath.Join(t.TempDir(), "payer.json"), filepath.Join(t.TempDir(), "payee.json")
			clitest.RunCommand(t, "key", "development", "--index", "1", "--out", payerPath)
			payee := clitest.RunJSONCommand[struct{ Address string }](t, "key", "generate", "--out", payeePath).Address
			clitest.RunCommand(t, "pay", "--dir", n.Directory, "--key", payerPath, "--to", payee, "--amount", fmt.Sprint(amount))
			paidEpoch := n.awaitEpoch(func(*rootchain.State) bool { return true }).Epoch
			n.awaitEpoch(func(state *rootchain.State) bool { return state.Epoch > paidEpoch+1 })

			require.NoError(t, n.Kill(quorum...))
			exits := make(chan error, len(quorum))
			for index, o := range operators {
				reverts[index]()
				o.useOnlyOwnAPI(n.Validators[quorum[index]].APIURL)
				process := startProcess(t, "validator", "--config", o.configPath)
				go func() {
					_, err := process.Process.Wait()
					exits <- err
				}()
			}
			for range operators {
				select {
				case err := <-exits:
					require.NoError(t, err)
				case <-time.After(time.Minute):
					require.FailNow(t, "a reverted validator has not learned that its keys are retired")
				}
			}
			for index, o := range operators {
				restores[index]()
				startProcess(t, "validator", "--config", o.configPath)
			}
			for _, index := range quorum {
				waitForResponse(t, n.Validators[index].APIURL+"/ready", "^ready")
			}
			require.EqualValues(t, amount, clitest.RunJSONCommand[struct{ Balance protocol.Amount }](t, "balance", "--dir", n.Directory, payee).Balance)
		})
	}
}

// The chain runs without the reverted validator, so only its readiness shows what it has learned. It can reach no API of a holder.
func TestS6RunningChainShowsItsProofToARetiredKey(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 4, "--committees", "1")
	validator := &n.Validators[0]
	o := n.newKeyOperator(filepath.Join(validator.Directory, "config.toml"))
	pauseValidators(t, n.Cluster, 0)
	revert := takeDiskSnapshot(t, validator.Directory)
	require.NoError(t, n.Signal(syscall.SIGCONT, 0))
	o.submitReplacement(o.prepareNextKeys())
	o.waitUntilKeysMove()
	state := n.awaitEpoch(func(state *rootchain.State) bool {
		return state.Validators[0].Identity != n.Genesis.Validators[0].Identity
	})
	for _, peer := range n.Validators[1:] { // One that lags would still serve blocks to the retired key.
		n.waitForEpoch(peer.APIURL, state.Epoch)
	}
	require.NoError(t, n.Kill(0))
	revert()
	o.useOnlyOwnAPI(validator.APIURL)
	// One slow peer halts this root. Halted peers also serve blocks, from which the validator learns that its keys are retired.
	var output bytes.Buffer
	process, exited := clitest.NewCommand(t, "validator", "--config", o.configPath), make(chan struct{})
	process.Stderr = &output
	require.NoError(t, process.Start())
	go func() {
		_ = process.Wait()
		close(exited)
	}()
	t.Cleanup(func() {
		_ = process.Process.Kill()
		<-exited
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		select {
		case <-exited:
			require.Contains(t, output.String(), "its owner has replaced the keys, so restore")
		default:
			requireResponse(t, validator.APIURL+"/ready", "a peer that has view")
		}
	}, time.Minute, 100*time.Millisecond)
}

func TestValidatorThatMissedItsKeyReplacementNeedsNoAPI(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 4, "--committees", "1")
	validator := &n.Validators[0]
	o := n.newKeyOperator(filepath.Join(validator.Directory, "config.toml"))
	identities := o.prepareNextKeys()
	pauseValidators(t, n.Cluster, 0)
	revert := takeDiskSnapshot(t, validator.Directory)
	require.NoError(t, n.Signal(syscall.SIGCONT, 0))
	o.submitReplacement(identities)
	o.waitUntilKeysMove()
	require.NoError(t, n.Kill(0))
	revert()
	o.useOnlyOwnAPI(validator.APIURL)
	startProcess(t, "validator", "--config", o.configPath)
	o.waitUntilKeysMove()
	waitForResponse(t, validator.APIURL+"/ready", "^ready")
}

func (o *keyOperator) useOnlyOwnAPI(url string) {
	content, err := os.ReadFile(o.configPath)
	require.NoError(o.t, err)
	require.NoError(o.t, os.WriteFile(o.configPath, fmt.Appendf(nil, "bootstrap_urls = [%q]\n%s", url, content), 0o600))
}
