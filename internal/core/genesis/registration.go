package genesis

import (
	"fmt"
	"os"

	"github.com/salvora/salvora/internal/platform/jsonfile"
	"github.com/salvora/salvora/protocol"
)

// ReadRegistrations reads and checks one validator's public registration from each JSON file.
func ReadRegistrations(paths []string) ([]protocol.ValidatorInfo, error) {
	validators := make([]protocol.ValidatorInfo, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			err = jsonfile.Decode(data, &validators[index])
		}
		if err == nil {
			err = validators[index].Verify()
		}
		if err != nil {
			return nil, fmt.Errorf("registration %s: %w", path, err)
		}
	}
	return validators, nil
}
