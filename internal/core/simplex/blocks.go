package simplex

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// retainedFinalViews is how long a block is still served after a later one was applied.
const retainedFinalViews = protocol.RootRunLength

var errLostBlock = errors.New("conflicts with final block")

// treeNode is a block with its hash.
type treeNode struct {
	*protocol.RootBlock
	hash       protocol.Hash
	isVerified bool // In all but the signatures in its body.
	// isAccepted and isRejected are the result of checkProposal.
	isAccepted, isRejected bool
}

func newTreeNode(block *protocol.RootBlock) *treeNode {
	return &treeNode{RootBlock: block, hash: block.Header.Hash()}
}

func (n *treeNode) getStatement(kind protocol.RootVoteKind) Statement {
	return n.Header.GetStatementWithHash(kind, n.hash)
}

func (n *treeNode) checkBodyHash() error {
	if bodyHash := n.Body.Hash(); bodyHash != n.Header.BodyHash {
		return fmt.Errorf("root block of view %d has body hash %s, expected %s", n.Header.View, bodyHash, n.Header.BodyHash)
	}
	return nil
}

// blockTree holds the blocks that are notarized or that this member voted for: at most two per view.
type blockTree struct {
	network     protocol.NetworkID
	application Application
	nodes       map[protocol.Hash]*treeNode
	// applied is the last block that the application has finalized. Its body may be absent.
	applied *treeNode
}

func newBlockTree(network protocol.NetworkID, application Application, anchor Anchor) *blockTree {
	header := protocol.RootHeader{Height: anchor.Height, Timestamp: anchor.Timestamp, Kind: protocol.RootOrdinary}
	return &blockTree{
		network: network, application: application, nodes: map[protocol.Hash]*treeNode{},
		applied: &treeNode{RootBlock: &protocol.RootBlock{Header: header}, hash: anchor.Hash},
	}
}

func (t *blockTree) add(node *treeNode) {
	if t.nodes[node.hash] == nil {
		t.nodes[node.hash] = node
	}
}

// pruneBelow removes the blocks more than retainedFinalViews before finalView.
func (t *blockTree) pruneBelow(finalView protocol.View) {
	maps.DeleteFunc(t.nodes, func(_ protocol.Hash, node *treeNode) bool {
		return node.Header.View+retainedFinalViews < finalView
	})
}

// getChain returns the path from the applied block to the notarized block with hash, both included
// and all verified. If a block is absent, it returns a nil chain and the hash of that block. An
// error means that a quorum has notarized an invalid block.
func (t *blockTree) getChain(hash protocol.Hash) (chain []*treeNode, missing protocol.Hash, err error) {
	for hash != t.applied.hash {
		node := t.nodes[hash]
		if node == nil {
			return nil, hash, nil
		}
		if node.Header.Height <= t.applied.Header.Height || node.Header.Timestamp <= t.applied.Header.Timestamp {
			return nil, hash, fmt.Errorf("block %s at height %d %w %s", hash, node.Header.Height, errLostBlock, t.applied.hash)
		}
		chain, hash = append(chain, node), node.Header.Parent
	}
	chain = append(chain, t.applied)
	slices.Reverse(chain)
	for index, node := range chain[1:] {
		if err := t.verifyBlock(chain[index], node); err != nil {
			return nil, node.hash, err
		}
	}
	return chain, protocol.Hash{}, nil
}

// verifyBlock validates node as a child of the verified block parent (S5).
func (t *blockTree) verifyBlock(parent, node *treeNode) (err error) {
	header := &node.Header
	switch {
	case header.Parent != parent.hash:
		return fmt.Errorf("block has parent %s, expected %s", header.Parent, parent.hash)
	case node.isVerified:
	case parent.Header.Kind != protocol.RootOrdinary:
		if node.hash != buildFiller(parent, header.View).Header.Hash() {
			err = fmt.Errorf("block of view %d follows the closing block but is not its filler", header.View)
		}
	case header.Kind == protocol.RootFiller:
		err = fmt.Errorf("filler of view %d precedes the closing block", header.View)
	case header.Network != t.network:
		err = fmt.Errorf("block has network id %x, expected %x", header.Network[:], t.network[:])
	case header.Height != parent.Header.Height+1 || header.ParentView != parent.Header.View:
		err = fmt.Errorf("block with height %d and parent view %d does not follow height %d of view %d",
			header.Height, header.ParentView, parent.Header.Height, parent.Header.View)
	case header.Timestamp <= parent.Header.Timestamp:
		err = fmt.Errorf("block timestamp %d does not exceed the parent's %d", header.Timestamp, parent.Header.Timestamp)
	default:
		err = t.application.VerifyBlock(node.RootBlock)
	}
	node.isVerified = err == nil
	return err
}

// buildBlock returns the leader's block for view on the verified block parent.
func (t *blockTree) buildBlock(parent *treeNode, view protocol.View) *treeNode {
	var node *treeNode
	if parent.Header.Kind == protocol.RootOrdinary {
		node = newTreeNode(t.application.BuildBlock(parent.hash, view, parent.Header.View))
	} else {
		node = newTreeNode(buildFiller(parent, view))
	}
	node.isVerified, node.isAccepted = true, true
	return node
}

// buildFiller returns the only valid block of view on a closing block or filler. Its finalization
// finalizes the closing block.
func buildFiller(parent *treeNode, view protocol.View) *protocol.RootBlock {
	filler := &protocol.RootBlock{Header: protocol.RootHeader{
		Network: parent.Header.Network, Epoch: parent.Header.Epoch, View: view, Height: parent.Header.Height + 1,
		Parent: parent.hash, ParentView: parent.Header.View, Timestamp: parent.Header.Timestamp + 1, Kind: protocol.RootFiller,
		Incarnation: parent.Header.Incarnation,
	}}
	filler.Header.BodyHash = filler.Body.Hash()
	return filler
}
