package cluster

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
)

const portCursorFileName = "next-port-offset"

// advancePortCursor returns the first of portCount consecutive offsets modulo rangeSize. A cluster does not
// listen on its ports before its start or while it is stopped, so a cursor in the user's cache directory keeps
// successive clusters apart. Without that directory, the offset is random.
func advancePortCursor(ctx context.Context, portCount, rangeSize int) int {
	offset := rand.N(rangeSize)
	cacheDirectory, err := os.UserCacheDir()
	directory := filepath.Join(cacheDirectory, "salvora")
	if err != nil || os.MkdirAll(directory, 0o700) != nil {
		return offset
	}
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return offset
	}
	defer lock.Close()
	path := filepath.Join(directory, portCursorFileName)
	text, _ := os.ReadFile(path)
	if stored, err := strconv.ParseUint(string(text), 10, 16); err == nil {
		offset = int(stored) % rangeSize
	}
	if os.WriteFile(path, []byte(strconv.Itoa((offset+portCount)%rangeSize)), 0o600) != nil {
		return rand.N(rangeSize)
	}
	return offset
}
