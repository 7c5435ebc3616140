package labcli

import (
	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/lab/assignmentmodel"
)

func newAssignmentPlotCommand() *cobra.Command {
	var options assignmentmodel.Options
	command := &cobra.Command{
		Use:     "assignment-plot",
		Short:   "Print an SVG plot that compares the assignment rules under attack",
		Example: "  salvora-lab assignment-plot --epochs 10000 > assignment-rules.svg",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			svg, err := assignmentmodel.RenderPlot(command.Context(), options)
			if err == nil {
				_, err = command.OutOrStdout().Write(svg)
			}
			return err
		},
	}
	addAssignmentModelFlags(command, &options)
	return command
}
