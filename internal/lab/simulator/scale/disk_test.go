package scale

import (
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

func TestDeduplicatedFileKeepsItsContents(t *testing.T) {
	disk := deduplicatedFS{storagetest.NewMemoryFS(), &blobTable{indices: map[string]int{}}}
	_, err := disk.Open("log")
	require.ErrorIs(t, err, fs.ErrNotExist)
	file, err := disk.Create("log")
	require.NoError(t, err)
	for index, text := range []string{"abc", "defg", "abc"} {
		_, err = io.WriteString(file, text)
		require.NoError(t, err)
		if index == 1 {
			require.NoError(t, file.Truncate(5))
		}
	}
	require.Len(t, disk.table.blobs, 2)

	file, err = disk.Open("log")
	require.NoError(t, err)
	data, err := io.ReadAll(io.NewSectionReader(file, 1, 100))
	require.NoError(t, err)
	require.Equal(t, "bcdeabc", string(data))
}
