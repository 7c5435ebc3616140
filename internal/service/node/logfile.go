package node

import (
	"io"
	"os"
	"sync"
)

const (
	maxLogFileBytes = 2 << 20
	// BackupLogSuffix ends the name of the file with the older output.
	BackupLogSuffix = ".1"
)

// logFile keeps the newest output in a file and one backup, each of at most maxLogFileBytes. It copies
// and truncates instead of renaming, so that standard error, which carries a crash report, can append to
// the same file.
type logFile struct {
	mutex sync.Mutex
	file  *os.File
}

func openLogFile(path string) (*logFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &logFile{file: file}, nil
}

// reopenPath continues in a new file after a tool such as logrotate has renamed the old one.
func (l *logFile) reopenPath() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reopened, err := openLogFile(l.file.Name())
	if err != nil {
		return err
	}
	l.file, reopened.file = reopened.file, l.file
	return reopened.Close()
}

func (l *logFile) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if size, err := l.file.Seek(0, io.SeekEnd); err == nil && size+int64(len(line)) > maxLogFileBytes {
		// The backup is optional: on a full disk, the truncation must still happen.
		newest, _ := io.ReadAll(io.NewSectionReader(l.file, max(size-maxLogFileBytes, 0), maxLogFileBytes))
		_ = os.WriteFile(l.file.Name()+BackupLogSuffix, newest, 0o644)
		if err := l.file.Truncate(0); err != nil {
			return 0, err
		}
	}
	return l.file.Write(line)
}

func (l *logFile) Close() error { return l.file.Close() }
