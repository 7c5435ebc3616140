package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/protocol"
)

func newRequestCommand() *cobra.Command {
	var source networkSource
	var payee, amount, reference string
	command := &cobra.Command{
		Use:   "request --dir D --to ADDRESS --amount N [--reference TEXT]",
		Short: "Print the URI of a payment request, for a link, a QR code or \"pay --request\"",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			genesis, err := protocol.ReadGenesis(source.getGenesisPath())
			if err != nil {
				return err
			}
			payment, err := parsePayment(payee, amount)
			request := protocol.PaymentRequest{Network: genesis.NetworkID(), Payment: payment, Reference: reference}
			if err := cmp.Or(err, request.Validate(request.Network)); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), request)
			return err
		},
	}
	source.addGenesisFlags(command)
	flags := command.Flags()
	flags.StringVar(&payee, "to", "", "`address` of the payee")
	flags.StringVar(&amount, "amount", "", "`units` to request, as a decimal integer")
	flags.StringVar(&reference, "reference", "", fmt.Sprintf("`text` of up to %d bytes that the payment includes", protocol.MaxReferenceSize))
	RequireFlags(command, "to", "amount")
	return command
}
