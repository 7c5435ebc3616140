package archive

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/salvora/salvora/protocol"
)

// unboundedHeight ends a range whose last block is not known yet.
const unboundedHeight protocol.Height = math.MaxInt64

// heightRange includes both ends.
type heightRange struct{ first, last protocol.Height }

// heightSet holds ascending ranges that are neither empty nor adjacent. It is immutable.
type heightSet []heightRange

// newHeightSet returns the union of ranges, which it reorders.
func newHeightSet(ranges []heightRange) (set heightSet) {
	slices.SortFunc(ranges, func(a, b heightRange) int { return cmp.Compare(a.first, b.first) })
	for _, added := range ranges {
		switch count := len(set); {
		case added.first > added.last:
		case count > 0 && added.first <= set[count-1].last+1:
			set[count-1].last = max(set[count-1].last, added.last)
		default:
			set = append(set, added)
		}
	}
	return set
}

func (s heightSet) findRange(height protocol.Height) (heightRange, bool) {
	index := sort.Search(len(s), func(index int) bool { return s[index].last >= height })
	if index == len(s) || s[index].first > height {
		return heightRange{}, false
	}
	return s[index], true
}

func (s heightSet) hasHeight(height protocol.Height) bool {
	_, found := s.findRange(height)
	return found
}

func (s heightSet) subtractSet(removed heightSet) (difference heightSet) {
	for _, rest := range s {
		for ; len(removed) > 0 && removed[0].first <= rest.last; removed = removed[1:] {
			if removed[0].first > rest.first {
				difference = append(difference, heightRange{rest.first, removed[0].first - 1})
			}
			if rest.first = max(rest.first, removed[0].last+1); rest.first > rest.last {
				break
			}
		}
		if rest.first <= rest.last {
			difference = append(difference, rest)
		}
	}
	return difference
}
