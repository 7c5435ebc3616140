package labcli

import (
	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/lab/scenario"
)

func newScenarioPlotCommand() *cobra.Command {
	var title string
	command := &cobra.Command{
		Use:     "scenario-plot REPORT...",
		Short:   "Print an SVG plot of throughput and p99 over time, from up to four JSON reports",
		Example: "  salvora-lab scenario-plot live.json stop-and-copy.json > handover.svg",
		RunE: func(command *cobra.Command, reportPaths []string) error {
			svg, err := scenario.RenderPlot(title, reportPaths)
			if err == nil {
				_, err = command.OutOrStdout().Write(svg)
			}
			return err
		},
	}
	command.Flags().StringVar(&title, "title", "", "`text` above the plot")
	return command
}
