package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/protocol"
)

type verifyFlags struct {
	connection
	isOnline                 bool
	asOf                     time.Time // Of the live chain, with isOnline.
	uncheckedErr             error     // Why the proof of an earlier network may be of a lost chain.
	payee, amount, reference string
}

func newVerifyCommand() *cobra.Command {
	var f verifyFlags
	command := &cobra.Command{
		Use:   "verify PROOF --genesis FILE [--to ADDRESS --amount N] [--reference TEXT] [--online]",
		Short: "Check a payment proof, without contacting any node unless --online is given",
		Args:  cobra.ExactArgs(1),
		RunE:  f.runVerify,
	}
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "", "cluster `directory` whose genesis is trusted")
	flags.StringVar(&f.genesisPath, "genesis", "", "trusted genesis `file`")
	addCheckpointFlag(command, &f.checkpointPath)
	flags.StringVar(&f.payee, "to", "", "fail unless this `address` received --amount")
	flags.StringVar(&f.amount, "amount", "", "exact `units` that --to must have received")
	flags.StringVar(&f.reference, "reference", "", "fail unless the payment has this `text` as its reference")
	AddJSONFlag(command, &f.asJSON)
	f.addOnlineFlags(command)
	command.MarkFlagsOneRequired("dir", "genesis", "checkpoint")
	command.MarkFlagsMutuallyExclusive("dir", "genesis", "checkpoint")
	command.MarkFlagsRequiredTogether("to", "amount")
	return command
}

func (f *verifyFlags) runVerify(command *cobra.Command, arguments []string) error {
	for _, name := range []string{"url", "timeout", maxAgeFlag} {
		if command.Flags().Changed(name) && !f.isOnline {
			return fmt.Errorf("--%s needs --online", name)
		}
	}
	proof, err := parseFile(arguments[0], receipt.ReadPaymentProof)
	if err != nil {
		return err
	}
	transfer, root, err := f.verifyProof(proof)
	if err == nil {
		err = f.checkExpectations(command, transfer)
	}
	if err == nil && f.isOnline {
		err = f.checkLiveChain(command, root)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	if f.uncheckedErr != nil {
		command.PrintErrln("The proof may be of a lost chain:", f.uncheckedErr)
	}
	result := verifiedPayment{
		Status: client.StatusCommitted.String(), Payer: transfer.Payer, ID: transfer.ID, RootHeight: root.Height, Time: root.Timestamp.Time(),
		AsOf:            f.asOf,
		referenceResult: newReferenceResult(transfer.Reference),
	}
	for _, payment := range transfer.Payments {
		result.Payments = append(result.Payments, paymentResult(payment))
	}
	return PrintResult(command, &result, f.asJSON)
}

// decodeProvedTransfer checks the signature of a transfer of any released format.
func decodeProvedTransfer(data []byte) (*export.Transfer, error) {
	if bytes.HasPrefix(data, []byte{legacy.TransferVersion}) {
		old := new(legacy.Transfer)
		err := codec.Decode(data, old)
		return old.Describe(), cmp.Or(err, old.VerifySignature())
	}
	transfer := new(protocol.Transfer)
	err := codec.Decode(data, transfer)
	return export.DescribeTransfer(transfer), cmp.Or(err, transfer.VerifySignature())
}

// verifyProof accepts a proof of any released format. It returns the height and the time by which the transfer is final.
func (f *verifyFlags) verifyProof(proof *client.PaymentProof) (*export.Transfer, *protocol.RootHeader, error) {
	if proof.Version == 0 {
		return nil, nil, errors.New("not a payment proof: payment_proof_version is 0 or missing")
	}
	transfer, err := decodeProvedTransfer(proof.Transfer)
	if err != nil {
		return nil, nil, err
	}
	if proof.Version == export.OutcomesProofVersion {
		root, err := f.verifyOutcome(transfer)
		return transfer, root, err
	}
	checkpoint, predecessor, err := f.loadCheckpoint(transfer.Network)
	if err == nil && predecessor != nil && predecessor.Version != legacy.Format1 {
		err = f.advanceCheckpoint(checkpoint, predecessor, proof)
	}
	if err != nil {
		return nil, nil, err
	}
	root := new(protocol.RootHeader)
	if legacy.IsProofVersion(proof.Version) {
		root.Height, root.Timestamp, err = (*legacy.PaymentProof)(proof).Verify(checkpoint.Network, checkpoint.Epoch, checkpoint.Committee)
	} else {
		_, root, err = client.VerifyPayment(proof, *checkpoint)
	}
	if err == nil && predecessor != nil {
		err = f.checkContinuedChain(predecessor, transfer, root)
	}
	if errors.Is(err, ancestry.ErrUnknownChain) && !f.isOnline { // As for the current network, only --online promises this check.
		f.uncheckedErr, err = err, nil
	}
	return transfer, root, err
}

// checkContinuedChain returns nil if the ledger that the genesis continues has transfer, which root has proved. The error
// is protocol.ErrForked, or ancestry.ErrUnknownChain if the files do not decide.
func (f *verifyFlags) checkContinuedChain(predecessor *protocol.Predecessor, transfer *export.Transfer, root *protocol.RootHeader) (chainErr error) {
	directory := filepath.Dir(f.getGenesisPath())
	switch chain := offlinearchive.OpenChain(predecessor, f.getArchiveSource(predecessor)); {
	case root.Height > predecessor.RootHeight:
		chainErr = fmt.Errorf("%w: the proof is of root height %d, but the genesis continues its network only up to root height %d", protocol.ErrForked, root.Height, predecessor.RootHeight)
	case chain == nil:
		chainErr = fmt.Errorf(`%w: a root block of format %d does not commit to its ancestors; look for the payment in "salvora ledger history"`, ancestry.ErrUnknownChain, predecessor.Version)
	default:
		if chainErr = chain.CheckRootBlock(root.GetReference()); chainErr == nil {
			return nil
		}
	}
	// The proof's root block may be later than the one that finalized the transfer, so the outcomes file decides.
	outcomes, err := genesisfiles.ReadOutcomes(directory, predecessor)
	if err != nil {
		return fmt.Errorf("%w. %w", chainErr, err)
	}
	switch status := outcomes.GetStatus(transfer); status {
	case client.StatusCommitted:
		return nil
	case client.StatusPruned:
		return chainErr
	default:
		if errors.Is(chainErr, ancestry.ErrUnknownChain) {
			chainErr = protocol.ErrForked
		}
		return fmt.Errorf("%w; the payment is undone: in the ledger that the genesis continues, the transfer is %s", chainErr, status)
	}
}

func (f *verifyFlags) getArchiveSource(predecessor *protocol.Predecessor) offlinearchive.Source {
	return offlinearchive.Source{Directories: []string{offlinearchive.GetPublishedDirectory(filepath.Dir(f.getGenesisPath()), predecessor.Network)}}
}

// advanceCheckpoint follows the transitions in the archive of predecessor up to the first one of proof.
func (f *verifyFlags) advanceCheckpoint(checkpoint *client.Checkpoint, predecessor *protocol.Predecessor, proof *client.PaymentProof) error {
	epoch, err := proof.GetFirstEpoch()
	if legacy.IsProofVersion(proof.Version) {
		epoch, err = (*legacy.PaymentProof)(proof).GetFirstEpoch()
	}
	if err != nil || epoch == checkpoint.Epoch {
		return err
	}
	source := f.getArchiveSource(predecessor)
	archive, err := offlinearchive.Open(predecessor, source)
	if err != nil {
		return err
	}
	committee, err := archive.GetCommittee(epoch)
	if err != nil {
		return fmt.Errorf("the proof starts at epoch %d, so it needs %s, which is published with the genesis file: %w", epoch, source.Directories[0], err)
	}
	checkpoint.Epoch, checkpoint.Committee = epoch, *committee
	return nil
}

// verifyOutcome looks for transfer in its network's outcomes file. The header has the last root height of that network,
// and the time of the trusted genesis.
func (f *verifyFlags) verifyOutcome(transfer *export.Transfer) (*protocol.RootHeader, error) {
	if f.checkpointPath != "" {
		return nil, errors.New("the proof was written after a migration; pass --genesis instead of --checkpoint")
	}
	trusted, err := protocol.ReadGenesis(f.getGenesisPath())
	if err != nil {
		return nil, err
	}
	predecessor := trusted.FindPredecessor(transfer.Network)
	if predecessor == nil {
		return nil, fmt.Errorf("%w: the proof needs a genesis that continues network %s", protocol.ErrWrongNetwork, transfer.Network)
	}
	outcomes, err := genesisfiles.ReadOutcomes(filepath.Dir(f.getGenesisPath()), predecessor)
	if err != nil {
		return nil, err
	}
	if status := outcomes.GetStatus(transfer); status != client.StatusCommitted {
		return nil, fmt.Errorf("%w: the transfer is %s", protocol.ErrInvalidProof, status)
	}
	return &protocol.RootHeader{Height: predecessor.RootHeight, Timestamp: trusted.Timestamp}, nil
}

// loadCheckpoint returns the root of trust for a proof of network, and its Predecessor if a trusted genesis continues it.
func (f *verifyFlags) loadCheckpoint(network protocol.NetworkID) (*client.Checkpoint, *protocol.Predecessor, error) {
	if f.checkpointPath != "" {
		checkpoint, err := parseFile(f.checkpointPath, readCheckpoint)
		return checkpoint, nil, err
	}
	trusted, err := protocol.ReadGenesis(f.getGenesisPath())
	if errors.Is(err, protocol.ErrOldFormat) {
		old, err := legacy.ReadGenesis(f.getGenesisPath())
		if err != nil {
			return nil, nil, err
		}
		return &client.Checkpoint{Network: old.Network, Committee: old.DrawFirstRoot()}, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	if predecessor := trusted.FindPredecessor(network); predecessor != nil {
		return &client.Checkpoint{Network: network, Committee: predecessor.FirstRoot}, predecessor, nil
	}
	return new(receipt.NewGenesisCheckpoint(trusted)), nil, nil
}

// checkExpectations treats an empty flag as given, so that an unset shell variable disables no check.
func (f *verifyFlags) checkExpectations(command *cobra.Command, transfer *export.Transfer) error {
	if command.Flags().Changed("reference") && string(transfer.Reference) != f.reference {
		return fmt.Errorf("the reference is %q, expected %q", transfer.Reference, f.reference)
	}
	if !command.Flags().Changed("to") {
		return nil
	}
	expected, err := parsePayment(f.payee, f.amount)
	if err != nil {
		return err
	}
	if received := transfer.SumPaymentsTo(expected.Payee); received != expected.Amount {
		return fmt.Errorf("%s received %d, expected %d", expected.Payee, received, expected.Amount)
	}
	return nil
}

type verifiedPayment struct {
	Status   string              `json:"status"`
	Payer    protocol.Address    `json:"payer"`
	ID       protocol.TransferID `json:"id"`
	Payments []paymentResult     `json:"payments"`
	referenceResult
	RootHeight protocol.RootHeight `json:"root_height"`
	Time       time.Time           `json:"time"`
	AsOf       time.Time           `json:"as_of,omitzero"`
}

type paymentResult struct {
	Payee  protocol.Address `json:"payee"`
	Amount protocol.Amount  `json:"amount"`
}

func (p *verifiedPayment) WriteText(writer io.Writer) error {
	text := fmt.Sprintf("Verified: committed by %s (root height %d)\nPayer: %s\nTransfer id: %s\nReference: %q\n",
		p.Time.Format(time.RFC3339), p.RootHeight, p.Payer, p.ID, p.ReferenceBytes)
	for _, payment := range p.Payments {
		text += fmt.Sprintf("Paid %d to %s\n", payment.Amount, payment.Payee)
	}
	_, err := io.WriteString(writer, text)
	return err
}
