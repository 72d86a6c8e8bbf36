package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

// The values of --client. clientHTTP2 has TLS too.
const (
	clientPlain = "http1"
	clientTLS   = "tls"
	clientHTTP2 = "http2"
)

// writeCertificate writes a self-signed certificate for loopback, and then its key, to one file.
func writeCertificate(path string) (*x509.CertPool, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	return roots, errors.Join(certificateErr, keyErr, os.WriteFile(path, text, 0o600))
}

func newClient(o *options, s *system, connectionCount int) *http.Client {
	transport := &http.Transport{
		MaxIdleConnsPerHost: connectionCount,
		TLSClientConfig:     &tls.Config{RootCAs: s.roots, MinVersion: tls.VersionTLS13},
		Protocols:           new(http.Protocols),
	}
	transport.Protocols.SetHTTP1(o.client != clientHTTP2)
	transport.Protocols.SetHTTP2(o.client == clientHTTP2)
	return &http.Client{Transport: transport}
}

// sendPost returns the body of a response with status 200. idempotencyKey may be empty.
func (s *system) sendPost(ctx context.Context, client *http.Client, path, body, idempotencyKey string) (
	io.ReadCloser, error,
) {
	url := "http://" + s.address + path
	if s.roots != nil {
		url = "https://" + s.address + path
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.apiKey)
	request.Header.Set("Content-Type", "application/json")
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body) // A part still describes the failure.
		return nil, errors.Join(fmt.Errorf("status %d: %s", response.StatusCode, text), response.Body.Close())
	}
	return response.Body, nil
}
