package export

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// ErrTwoChains reports data directories whose final root blocks are not of one chain. No rule can choose between
// them: each chain has valid certificates, and the lost one may be the longer.
var ErrTwoChains = errors.New("the data directories hold two root chains, so a move would lose the confirmed payments of one")

const twoChainsNextStep = "Keep the chain that served clients last: move away the data directory and the .epoch files of each validator of the other, and repeat the command"

// FinalRoots holds the final root blocks of any format in some data directories. The zero value has none.
type FinalRoots struct {
	holders map[protocol.RootReference]int // The index of the first directory with each block.
	newest  map[int]protocol.RootReference // By the index of a directory.
}

// AddBlock records that the directory at directoryIndex holds root as final.
func (f *FinalRoots) AddBlock(directoryIndex int, root protocol.RootReference) {
	if f.holders == nil {
		f.holders, f.newest = map[protocol.RootReference]int{}, map[int]protocol.RootReference{}
	}
	if _, isKnown := f.holders[root]; !isKnown {
		f.holders[root] = directoryIndex
	}
	if root.Height > f.newest[directoryIndex].Height {
		f.newest[directoryIndex] = root
	}
}

// CheckOrder returns ErrTwoChains if two blocks have one height, or the higher one has the earlier time. The latter shows a
// second chain that is still the shorter one, also after the first has pruned their common heights.
func (f *FinalRoots) CheckOrder(directories []string) error {
	roots := slices.SortedFunc(maps.Keys(f.holders), func(a, b protocol.RootReference) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), slices.Compare(a.ID[:], b.ID[:]))
	})
	for index := 1; index < len(roots); index++ {
		if lower, higher := roots[index-1], roots[index]; lower.Height == higher.Height || lower.Timestamp > higher.Timestamp {
			return fmt.Errorf("%w: %s conflicts with %s. %s", ErrTwoChains,
				f.describeChain(directories, f.holders[lower]), f.describeChain(directories, f.holders[higher]), twoChainsNextStep)
		}
	}
	return nil
}

// CheckAncestry passes each directory's newest block to checkRootBlock. It returns ErrTwoChains for protocol.ErrForked,
// and otherwise the first error.
func (f *FinalRoots) CheckAncestry(directories []string, checkRootBlock func(protocol.RootReference) error) (firstErr error) {
	for _, index := range slices.Sorted(maps.Keys(f.newest)) {
		if err := checkRootBlock(f.newest[index]); errors.Is(err, protocol.ErrForked) {
			return fmt.Errorf("%w: %s is not of the exported chain. %s", ErrTwoChains, f.describeChain(directories, index), twoChainsNextStep)
		} else if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("%s: %w", f.describeChain(directories, index), err))
		}
	}
	return firstErr
}

func (f *FinalRoots) describeChain(directories []string, index int) string {
	return fmt.Sprintf("%s (up to root height %d of %s)", directories[index], f.newest[index].Height, f.newest[index].Timestamp.Time().Format(time.RFC3339))
}
