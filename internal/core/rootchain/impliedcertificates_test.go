package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestBuildKeepsOnlyTheCertificatesOfSamplesAndLastHeaders(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	d.Advance(d.State.Parameters.SampleInterval)
	sample := d.newNextHeader(0)
	second := d.NewHeader(sample)
	d.requireRefused(newHeaderBody(&protocol.CertifiedHeader{Header: *sample}, d.Certify(second)), "invalid certificate")

	var hasCertificate []bool
	quorum := d.State.Shards[0].Term.Committee.Members[1:] // The omitted certificate has one more signer.
	body := newHeaderBody(d.Certify(sample, quorum...), d.Certify(second), d.Certify(d.newNextHeader(1)), d.Certify(d.NewHeader(second), quorum...))
	for _, certified := range d.commit(body).Block.Body.Headers {
		hasCertificate = append(hasCertificate, certified.HasCertificate())
	}
	require.Equal(t, []bool{true, false, true, true}, hasCertificate)
}

func TestS3OnlyAChildOfTheSameTermImpliesACertificate(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	d.runUntilSuccessor()
	first := d.newNextHeader(0)
	closing := d.NewHeader(first)
	first.Closing, closing.Closing = false, true
	closing.Term, closing.Parent = first.Term, first.Hash()
	for name, following := range map[string][]*protocol.CertifiedHeader{
		"no header":                   nil,
		"header of another shard":     {d.Certify(d.newNextHeader(1))},
		"child in the successor term": {d.Certify(d.NewHeader(closing))},
	} {
		body := newHeaderBody(append([]*protocol.CertifiedHeader{d.Certify(first), {Header: *closing}}, following...)...)
		block, _ := d.State.Build(1, 0, d.State.Timestamp, body)
		require.Len(t, block.Body.Headers, len(body.Headers), name)
		_, err := d.State.Apply(block)
		require.ErrorContains(t, err, "header 1 has none", name)
	}
}
