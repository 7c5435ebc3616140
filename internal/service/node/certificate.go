package node

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/platform/keys"
)

const (
	certificateReloadInterval  = 10 * time.Second
	certificateWarningInterval = time.Hour
	// expiryWarningDivisor gives the last part of a certificate's lifetime, in which its renewal is overdue.
	expiryWarningDivisor = 10
)

// certificateFiles serves the newest valid content of a certificate file and its key file.
type certificateFiles struct {
	chainPath, keyPath string
	current            atomic.Pointer[certificateChain]
}

// loadFiles keeps the previous certificate after an error: a renewal replaces the two files one after the other.
func (c *certificateFiles) loadFiles() error {
	if c.chainPath == "" || c.keyPath == "" {
		return errors.New("expected both or neither")
	}
	chain, chainErr := os.ReadFile(c.chainPath)
	key, keyErr := keys.ReadSecret(c.keyPath)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return err
	}
	if count := bytes.Count(chain, []byte("-----BEGIN CERTIFICATE-----")); count != len(certificate.Certificate) {
		return fmt.Errorf("only %d of the %d certificates in %s are complete", len(certificate.Certificate), count, c.chainPath)
	}
	next, err := newCertificateChain(certificate)
	if err != nil {
		return err
	}
	if previous := c.current.Load(); previous != nil && previous.checkValidity(0) == nil && next.checkValidity(0) != nil {
		return fmt.Errorf("%s: %w", c.chainPath, next.checkValidity(0))
	}
	c.current.Store(next)
	return nil
}

func (c *certificateFiles) getExpiry() time.Time { return c.current.Load().notAfter }

// certificateChain is a certificate with the period in which it and its issuer are valid.
type certificateChain struct {
	tls.Certificate
	notBefore, notAfter time.Time
}

func newCertificateChain(certificate tls.Certificate) (*certificateChain, error) {
	chain := &certificateChain{certificate, certificate.Leaf.NotBefore, certificate.Leaf.NotAfter}
	// A later certificate may be an expired cross-signature, which clients replace with a root of their own.
	issuers, err := x509.ParseCertificates(slices.Concat(certificate.Certificate[1:min(2, len(certificate.Certificate))]...))
	for _, issuer := range issuers {
		chain.notBefore = slices.MaxFunc([]time.Time{chain.notBefore, issuer.NotBefore}, time.Time.Compare)
		chain.notAfter = slices.MinFunc([]time.Time{chain.notAfter, issuer.NotAfter}, time.Time.Compare)
	}
	return chain, err
}

// checkValidity fails unless the certificate is valid from now until after margin.
func (c *certificateChain) checkValidity(margin time.Duration) error {
	switch expiry := c.notAfter; {
	case time.Until(c.notBefore) > 0:
		return fmt.Errorf("the TLS certificate is not valid before %s", c.notBefore.Format(time.RFC3339))
	case time.Until(expiry) < 0:
		return fmt.Errorf("the TLS certificate expired at %s", expiry.Format(time.RFC3339))
	case time.Until(expiry) < margin:
		return fmt.Errorf("the TLS certificate expires at %s", expiry.Format(time.RFC3339))
	}
	return nil
}

// watchFiles reloads the files periodically and at SIGHUP, and logs renewals, failures and a near expiry.
func (c *certificateFiles) watchFiles(logger *slog.Logger) (stop func()) {
	warnings := rate.Sometimes{Interval: certificateWarningInterval}
	reloadFiles := func(limitWarning func(func())) {
		previous := c.current.Load().Leaf
		err := c.loadFiles()
		leaf := c.current.Load().Leaf
		if !leaf.Equal(previous) {
			logger.Info("loaded a new TLS certificate", "file", c.chainPath, "expiry", leaf.NotAfter)
		}
		if err = errors.Join(err, c.current.Load().checkValidity(leaf.NotAfter.Sub(leaf.NotBefore)/expiryWarningDivisor)); err != nil {
			limitWarning(func() { logger.Warn("the TLS certificate is not renewed", "file", c.chainPath, "error", err) })
		}
	}
	stopTicks := runPeriodically(certificateReloadInterval, func() { reloadFiles(warnings.Do) })
	stopSignals := runOnHangup(func() { reloadFiles(func(logWarning func()) { logWarning() }) })
	return func() {
		stopTicks()
		stopSignals()
	}
}

// failReadinessAfterExpiry tells a load balancer, whose checks seldom verify certificates, that clients cannot connect.
func (c *certificateFiles) failReadinessAfterExpiry(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/ready" {
			if err := c.current.Load().checkValidity(0); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
