package legacy

import "github.com/salvora/salvora/internal/platform/storage"

// ReadTransitions returns the verified epoch transitions in dataDirectories, from epoch 0, as a payment proof holds them.
func (g *Genesis) ReadTransitions(dataDirectories []string) [][]byte {
	s := newRootStore(g)
	for _, directory := range dataDirectories {
		_ = storage.ScanLog(storage.NewReadOnlyDirectory(directory), "root/transitions", s.addTransition) // Each validator has a copy.
	}
	return s.transitions
}
