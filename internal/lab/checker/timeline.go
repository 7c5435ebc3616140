package checker

import (
	"cmp"
	"slices"
)

type timedHeight struct {
	timeMicros int64
	height     uint64
}

// heightTimeline tells the highest height or stream position that had been observed by a given time. Root
// heights can serve as times too.
type heightTimeline struct {
	observations []timedHeight
	isIndexed    bool // observations is sorted by time, and holds the running maximum.
}

func (t *heightTimeline) addHeight(timeMicros int64, height uint64) {
	t.observations, t.isIndexed = append(t.observations, timedHeight{timeMicros, height}), false
}

// getHeightBefore ignores observations at exactly timeMicros, whose order is unknown.
func (t *heightTimeline) getHeightBefore(timeMicros int64) uint64 {
	compareTimes := func(a, b timedHeight) int { return cmp.Compare(a.timeMicros, b.timeMicros) }
	if !t.isIndexed {
		slices.SortFunc(t.observations, compareTimes)
		for index := 1; index < len(t.observations); index++ {
			t.observations[index].height = max(t.observations[index].height, t.observations[index-1].height)
		}
		t.isIndexed = true
	}
	count, _ := slices.BinarySearchFunc(t.observations, timedHeight{timeMicros: timeMicros}, compareTimes)
	if count == 0 {
		return 0
	}
	return t.observations[count-1].height
}
