package legacy

import (
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// ReadTransitions returns the verified epoch transitions in dataDirectories, from epoch 0, as a payment proof holds them.
func (g *Genesis) ReadTransitions(dataDirectories []string) [][]byte {
	return g.followTransitions(dataDirectories).transitions
}

// ReadLastRoot returns the root committee after the last stored transition.
func (g *Genesis) ReadLastRoot(dataDirectories []string) (protocol.Committee, error) {
	light := g.followTransitions(dataDirectories).light
	return light.committees[light.epoch], nil
}

func (g *Genesis) followTransitions(dataDirectories []string) *rootStore {
	s := newRootStore(g)
	for _, directory := range dataDirectories {
		_ = storage.ScanLog(storage.NewReadOnlyDirectory(directory), "root/transitions", s.addTransition) // Each validator has a copy.
	}
	return s
}
