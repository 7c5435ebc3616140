package genesisfiles

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

// ReadOutcomes loads the outcomes of predecessor from directory, and verifies them against it.
func ReadOutcomes(directory string, predecessor *protocol.Predecessor) (outcomes *export.Outcomes, _ error) {
	path := filepath.Join(directory, export.GetOutcomesFileName(predecessor.Network))
	data, err := os.ReadFile(path)
	if err == nil {
		outcomes, err = export.NewOutcomes(data, predecessor)
	}
	if err != nil {
		return nil, fmt.Errorf("read the outcomes from before the migration in %s: %w; that file is published with the genesis file", path, err)
	}
	return outcomes, nil
}
