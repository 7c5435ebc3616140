package ancestry_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/protocol"
)

func TestStoppedChainJoinsDamagedCopiesAndRefusesAlteredOnes(t *testing.T) {
	longtest.SkipIfShort(t)
	const lastHeight = segmentBlocks + 3*merkle.PageSize + 5
	n := newNetwork(t, protocol.AncestryHorizon, 0)
	for range lastHeight / merkle.PageSize {
		n.addBlocks(merkle.PageSize)
	}
	n.addBlocks(lastHeight % merkle.PageSize)
	head := &ancestry.Head{Header: protocol.RootHeader{Height: lastHeight, AncestorsRoot: n.root.Ancestors.Root()}, Ancestors: n.root.Ancestors}
	openChain := func(encodedHead []byte, parents ...string) *ancestry.Chain {
		return ancestry.OpenChain(lastHeight, head.Header.Hash(), encodedHead, parents)
	}
	checkBlock := func(chain *ancestry.Chain, height, hashHeight protocol.RootHeight) error {
		return chain.CheckRootBlock(protocol.RootReference{Height: height, ID: protocol.NewRootID(computeBlockHash(hashHeight))})
	}
	// Each copy has page 1 altered, and one more.
	copies := []string{t.TempDir(), t.TempDir()}
	for index, parent := range copies {
		for segment := range uint64(2) {
			name := ancestry.Directory + "/0/" + storage.FormatNumberedName(segment, ".pages")
			file, err := n.disks[0].Open(name)
			require.NoError(t, err)
			size, _ := file.Size()
			data := make([]byte, size)
			_, err = file.ReadAt(data, 0)
			require.NoError(t, err)
			if pageBytes := merkle.PageSize * len(protocol.Hash{}); segment == 0 {
				data[pageBytes]++
				data[(2+index)*pageBytes]++
			}
			require.NoError(t, storage.WritePlainFile(filepath.Join(parent, name), data))
		}
	}
	published := t.TempDir()
	require.NoError(t, openChain(codec.Encode(head), copies...).WriteCopy(published))
	chain := openChain(nil, published)
	for height := protocol.RootHeight(0); height < lastHeight; height++ {
		if height/merkle.PageSize == 1 {
			require.ErrorIs(t, checkBlock(chain, height, height), ancestry.ErrUnknownChain)
			continue
		}
		require.NoError(t, checkBlock(chain, height, height))
		require.ErrorIs(t, checkBlock(chain, height, height+1), protocol.ErrForked)
	}
	require.ErrorIs(t, checkBlock(chain, lastHeight+1, lastHeight+1), protocol.ErrForked)

	// The header commits to the newest closed page of the head only through its parent.
	require.NoError(t, os.RemoveAll(published))
	altered := codec.Encode(head)
	altered[len(codec.Encode(&head.Header))+100]++
	require.ErrorIs(t, checkBlock(openChain(altered), lastHeight-10, lastHeight-10), ancestry.ErrUnknownChain)
	require.NoError(t, checkBlock(openChain(altered), lastHeight-1, lastHeight-1))
	head.Ancestors = head.Ancestors.Append(protocol.Hash{})
	require.ErrorIs(t, checkBlock(openChain(codec.Encode(head), copies...), 0, 0), ancestry.ErrUnknownChain)
}
