// Command gopaid is the Go side of the tests of paid requests. With GENESIS KEY serve DIRECTORY it sells answers for 5, and
// captures them when its input ends. With GENESIS KEY buy URL it buys three.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

const price = 5

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	genesis, err := protocol.ReadGenesis(os.Args[1])
	checkError(err)
	key, err := keys.ReadAccount(os.Args[2])
	checkError(err)
	ledger, err := client.New(client.Options{Genesis: genesis})
	checkError(err)
	if os.Args[3] == "serve" {
		server, err := x402.NewServer(x402.ServerOptions{Ledger: ledger, CaptureKey: key, Directory: os.Args[4]})
		checkError(err)
		echo := func(writer http.ResponseWriter, request *http.Request) { _, _ = io.Copy(writer, request.Body) }
		fmt.Println(httptest.NewServer(server.RequirePayment(price, http.HandlerFunc(echo))).URL)
		_, _ = io.ReadAll(os.Stdin)
		checkError(server.CaptureAll(context.Background()))
		return
	}
	transport, err := x402.NewTransport(x402.TransportOptions{
		Network: ledger.GetNetworkID(), VoucherKey: protocol.DeriveDevelopmentKey(1 << 40), MaxPrice: price,
		Wallet: &x402.Wallet{Ledger: ledger, Key: key, HoldAmount: 100},
	})
	checkError(err)
	for range 3 {
		response, err := (&http.Client{Transport: transport}).Get(os.Args[4])
		checkError(err)
		fmt.Println(response.StatusCode)
		checkError(response.Body.Close())
	}
}
