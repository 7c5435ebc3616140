//go:build !purego

package blsbatch

// shufflePattern has one hexadecimal digit per result lane, with lane 0 leftmost. Digits 0 to 7 select a
// lane of the first operand, and digits 8 to f a lane of the second.
type shufflePattern uint64

const (
	identityPattern shufflePattern = 0x01234567
	// broadcastPattern, multiplied by a lane index, copies that lane to all lanes.
	broadcastPattern shufflePattern = 0x11111111
)

// replaceLane returns a pattern that takes lane from sourceLane of the second operand.
func (p shufflePattern) replaceLane(lane, sourceLane int) shufflePattern {
	shift := 4 * (laneCount - 1 - lane)
	return p&^(0xf<<shift) | shufflePattern(laneCount+sourceLane)<<shift
}

// newBlendPattern takes the lanes for which isSecond is true from the second operand.
func newBlendPattern(isSecond func(lane int) bool) shufflePattern {
	pattern := identityPattern
	for lane := range laneCount {
		if isSecond(lane) {
			pattern = pattern.replaceLane(lane, lane)
		}
	}
	return pattern
}

// newShiftPattern moves lane i + distance to lane i. The second operand continues the first.
func newShiftPattern(distance int) shufflePattern {
	return identityPattern + broadcastPattern*shufflePattern(distance)
}
