// Package x402 sells and buys HTTP requests with the vouchers of a hold, without a ledger wait for each request. It
// implements version 2 of the x402 protocol with the batch-settlement scheme. docs/paid-requests.md specifies the binding.
package x402

import (
	"encoding/base64"
	"encoding/json"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// The headers of x402. Each holds JSON in base64.
const (
	HeaderRequired  = "Payment-Required"
	HeaderSignature = "Payment-Signature"
	HeaderResponse  = "Payment-Response"
)

// headerMethod tells a fetch the method of a refused request, which a redirect may have changed.
const headerMethod = "Payment-Request-Method"

const (
	protocolVersion = 2
	scheme          = "batch-settlement"
	asset           = "salvora"
	// maxHeaderSize is several times that of a payment with the largest hold.
	maxHeaderSize = 16 << 10
)

// The values of paymentRequired.Error and settlementResponse.ErrorReason.
const (
	reasonNoPayment    = "payment_required"
	reasonRequirements = "invalid_payment_requirements"
	reasonSignature    = "invalid_voucher_signature"
	reasonSequence     = "stale_voucher"
	reasonAmount       = "insufficient_voucher"
	// reasonHold covers a hold that is of another server, not open, used up or about to expire.
	reasonHold      = "unusable_hold"
	reasonNotServed = "request_failed"
)

type resource struct {
	URL string `json:"url"`
}

type paymentRequired struct {
	Version  int      `json:"x402Version"`
	Error    string   `json:"error,omitempty"`
	Resource resource `json:"resource"`
	// Accepts holds a requirements value for this binding. Those of other networks have other field types.
	Accepts []json.RawMessage `json:"accepts"`
}

type requirements struct {
	Scheme            string           `json:"scheme"`
	Network           string           `json:"network"`
	Amount            protocol.Amount  `json:"amount"`
	Asset             string           `json:"asset"`
	PayTo             protocol.Address `json:"payTo"`
	MaxTimeoutSeconds int              `json:"maxTimeoutSeconds"`
	Extra             extra            `json:"extra"`
}

type extra struct {
	CaptureKey protocol.Address `json:"captureKey"`
	// CaptureMarginSeconds is the time before a hold's expiry from which the server refuses it.
	CaptureMarginSeconds uint32 `json:"captureMarginSeconds"`
	// With reasonAmount, the server's total for the hold, and the voucher that shows that the client has allowed it.
	Charged     protocol.Amount   `json:"charged,omitzero"`
	LastVoucher *protocol.Voucher `json:"lastVoucher,omitempty"`
}

type paymentPayload struct {
	Version  int          `json:"x402Version"`
	Accepted requirements `json:"accepted"`
	Payload  commitment   `json:"payload"`
}

// commitment keeps the hold as text, by which the server finds its session without parsing it.
type commitment struct {
	Hold    string            `json:"hold"`
	Voucher *protocol.Voucher `json:"voucher"`
}

type settlementResponse struct {
	Success     bool   `json:"success"`
	ErrorReason string `json:"errorReason,omitempty"`
	// Transaction identifies the stored commitment: the hold's hash and the voucher's sequence.
	Transaction string          `json:"transaction"`
	Network     string          `json:"network"`
	Payer       string          `json:"payer,omitempty"`
	Amount      protocol.Amount `json:"amount,omitzero"`
}

// formatNetwork returns the CAIP-2 identifier of network.
func formatNetwork(network protocol.NetworkID) string { return "salvora:" + network.String() }

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("x402: encode %T: %v", value, err))
	}
	return data
}

func encodeHeader(value any) string { return base64.StdEncoding.EncodeToString(encodeJSON(value)) }

func decodeHeader(text string, value any) error {
	if len(text) > maxHeaderSize {
		return fmt.Errorf("%d bytes exceed the limit of %d", len(text), maxHeaderSize)
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
