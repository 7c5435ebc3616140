package shard

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// earlySources tracks, for one leader, the certified blocks of other shards that are not final yet. It stays
// empty unless Parameters.EarlyCredits is set. The certificates serve only liveness: they make it unlikely
// that a block depends on a source that the root never records.
type earlySources struct {
	*environment
	sources []earlySource
	// isLost is set once a block of this leader depends on a dropped source, and so can never be final.
	isLost bool
}

type earlySource struct {
	protocol.CreditSource
	block  protocol.BlockReference
	isUsed bool
}

// addSource takes a header from the leader of its term. It keeps one for each height near the final head.
func (e *earlySources) addSource(from protocol.ValidatorID, certified *protocol.CertifiedHeader) error {
	header := &certified.Header
	term, isOpen := e.root.Shards[header.Shard].FindTerm(header.Term)
	if !e.parameters.EarlyCredits || !isOpen || from != term.Leader || header.Height <= e.root.GetHead(header.Shard).Height ||
		!isWithinPipeline(e.root, header.Shard, header.Height) || e.hasSource(header.Shard, header.Height) {
		return nil
	}
	if err := e.verifyCertifiedHeader(term.Committee, certified); err != nil {
		return err
	}
	source := protocol.CreditSource{Shard: header.Shard, Height: header.Height, OutboxRoot: header.OutboxRoot}
	e.sources = append(e.sources, earlySource{CreditSource: source, block: header.Reference()})
	return nil
}

func (e *earlySources) hasSource(shard protocol.ShardID, height protocol.Height) bool {
	return slices.ContainsFunc(e.sources, func(source earlySource) bool { return source.Shard == shard && source.Height == height })
}

func (e *earlySources) listSources() (sources []protocol.CreditSource) {
	for _, source := range e.sources {
		sources = append(sources, source.CreditSource)
	}
	return sources
}

func (e *earlySources) markUsed(header *protocol.ShardHeader) {
	for index := range e.sources {
		source := &e.sources[index]
		source.isUsed = source.isUsed || slices.Contains(header.EarlySources, source.CreditSource)
	}
}

// pruneDecided drops the sources that are final or can no longer become so.
func (e *earlySources) pruneDecided() {
	e.sources = slices.DeleteFunc(e.sources, func(source earlySource) bool {
		record := e.root.Shards[source.Shard]
		isDecided := source.Height <= record.Head.Height || isAbandoned(record, source.block)
		e.isLost = e.isLost || isDecided && source.isUsed && !e.root.HasRecorded(source.CreditSource)
		return isDecided
	})
}
