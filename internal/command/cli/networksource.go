package cli

import (
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/salvora/salvora/internal/core/genesis"
)

// networkSource holds the flags that select an existing network and its nodes.
type networkSource struct {
	directory, genesisPath string
	urls                   []string
}

func (s *networkSource) addSourceFlags(command *cobra.Command) {
	flags := command.Flags()
	s.addGenesisFlags(command)
	flags.Func("url", "API `URLs` of the only nodes to contact; repeatable (default: those in the genesis)", func(list string) error {
		s.urls = append(s.urls, strings.Split(list, ",")...) // An empty value stays, so the client refuses it as a URL.
		return nil
	})
}

func (s *networkSource) addGenesisFlags(command *cobra.Command) {
	command.Flags().StringVar(&s.directory, "dir", "", "cluster `directory`")
	command.Flags().StringVar(&s.genesisPath, "genesis", "", "genesis `file` of the network, instead of --dir")
	command.MarkFlagsOneRequired("dir", "genesis")
	command.MarkFlagsMutuallyExclusive("dir", "genesis")
}

func (s *networkSource) getGenesisPath() string {
	if s.directory != "" {
		return filepath.Join(s.directory, genesis.FileName)
	}
	return s.genesisPath
}
