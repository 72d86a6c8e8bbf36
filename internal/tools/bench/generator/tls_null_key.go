package generator

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/floorguard/floorguard/internal/net/eventloop"
)

// The constants of RFC 8446.
const (
	recordHandshake, recordData = 22, 23
	recordHeaderBytes           = 5
	maxRecordBytes              = 16 << 10
	messageClientHello          = 1
	messageFinished             = 20
	x25519Bytes                 = 32

	extensionGroups, extensionSignatures, extensionProtocols = 10, 13, 16
	extensionVersions, extensionKeyShare                     = 43, 51
)

var (
	// nullKey is the ML-KEM encapsulation key whose secret and error vectors are zero.
	nullKey     = make([]byte, mlkem.EncapsulationKeySize768)
	nullKeyHash = sha3.Sum256(nullKey)
	// basePoint is the X25519 public key of the scalar 1.
	basePoint = append([]byte{9}, make([]byte, x25519Bytes-1)...)
	emptyHash = sha256.Sum256(nil)
	// handshakeSalt is the same for each handshake without a pre-shared key.
	handshakeSalt = expandLabel(extractSecret(make([]byte, sha256.Size), nil), "derived", emptyHash[:], sha256.Size)

	errNoHybridShare = errors.New("the ServerHello has no X25519MLKEM768 key share")
)

// nullKeyClient is a TLS 1.3 client for the cluster that bench starts on loopback. It gives NO secrecy: its keys are
// public constants, so the shared secret can be read from the ServerHello, and it verifies no signature.
// The gateway computes a full X25519MLKEM768 handshake, as for crypto/tls. That client would take more CPU time than
// the gateway, on the gateway's own cores. journal/tls-peak.md has the measurements.
type nullKeyClient struct {
	layer         *tlsLayer
	protocol      string
	input, output recordCipher
	// partial is the start of a record, from earlier input.
	partial []byte
}

// recordCipher protects the records of one direction.
type recordCipher struct {
	aead      cipher.AEAD
	iv, nonce [12]byte
	sequence  uint64
}

func newRecordCipher(secret []byte) recordCipher {
	block, _ := aes.NewCipher(expandLabel(secret, "key", nil, 16)) // Both fail only for another length.
	aead, _ := cipher.NewGCM(block)
	return recordCipher{aead: aead, iv: [12]byte(expandLabel(secret, "iv", nil, 12))}
}

func (r *recordCipher) takeNonce() []byte {
	r.nonce = r.iv
	binary.BigEndian.PutUint64(r.nonce[4:], binary.BigEndian.Uint64(r.iv[4:])^r.sequence)
	r.sequence++
	return r.nonce[:]
}

func extractSecret(secret, salt []byte) []byte {
	key, _ := hkdf.Extract(sha256.New, secret, salt) // It fails only for a short secret.
	return key
}

// expandLabel is HKDF-Expand-Label for a length of at most sha256.Size, which needs one block.
func expandLabel(secret []byte, label string, context []byte, length int) []byte {
	label = "tls13 " + label
	return computeMAC(secret, slices.Concat(
		[]byte{0, byte(length), byte(len(label))}, []byte(label), []byte{byte(len(context))}, context, []byte{1}))[:length]
}

func computeMAC(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)
}

func encodeUint16s[T ~uint16 | ~int](values ...T) (encoded []byte) {
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(value))
	}
	return encoded
}

// encodeVector returns the parts after their length in 16 bits.
func encodeVector(parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	return append(encodeUint16s(len(content)), content...)
}

func (c *nullKeyClient) encodeClientHello() []byte {
	random := make([]byte, 32)
	_, _ = rand.Read(random) // It never fails.
	extensions := encodeVector(
		encodeUint16s(extensionVersions), encodeVector([]byte{2}, encodeUint16s(tls.VersionTLS13)),
		encodeUint16s(extensionGroups), encodeVector(encodeVector(encodeUint16s(tls.X25519MLKEM768, tls.X25519))),
		encodeUint16s(extensionSignatures),
		encodeVector(encodeVector(encodeUint16s(tls.ECDSAWithP256AndSHA256, tls.PSSWithSHA256, tls.Ed25519))),
		encodeUint16s(extensionProtocols), encodeVector(encodeVector([]byte{byte(len(c.protocol))}, []byte(c.protocol))),
		encodeUint16s(extensionKeyShare), encodeVector(encodeVector(
			encodeUint16s(tls.X25519MLKEM768), encodeVector(nullKey, basePoint),
			encodeUint16s(tls.X25519), encodeVector(basePoint))))
	sessionID, compressionMethods := append([]byte{byte(len(random))}, random...), []byte{1, 0}
	return append([]byte{messageClientHello, 0}, encodeVector(encodeUint16s(tls.VersionTLS12), random, sessionID,
		encodeVector(encodeUint16s(tls.TLS_AES_128_GCM_SHA256)), compressionMethods, extensions)...)
}

// readSharedSecret is ML-KEM's decapsulation (FIPS 203) for nullKey, followed by X25519 for the scalar 1.
// Each 4-bit coefficient of the ciphertext's last polynomial is then 8 times a bit of the message.
func readSharedSecret(serverHello []byte) ([]byte, error) {
	const shareBytes, polynomialBytes = mlkem.CiphertextSize768 + x25519Bytes, 128
	// The extension's type and length precede those of the share.
	_, share, _ := bytes.Cut(serverHello,
		encodeUint16s(extensionKeyShare, 4+shareBytes, int(tls.X25519MLKEM768), shareBytes))
	if len(share) < shareBytes {
		return nil, errNoHybridShare
	}
	message := make([]byte, mlkem.SharedKeySize)
	for index, pair := range share[mlkem.CiphertextSize768-polynomialBytes : mlkem.CiphertextSize768] {
		message[index/4] |= (pair>>3&1 | pair>>7<<1) << (index % 4 * 2)
	}
	derived := sha3.Sum512(append(message, nullKeyHash[:]...))
	return slices.Concat(derived[:mlkem.SharedKeySize], share[mlkem.CiphertextSize768:shareBytes]), nil
}

// Handshake expects one message in each record, as crypto/tls sends them.
func (c *nullKeyClient) Handshake() error {
	transcript, hello := sha256.New(), c.encodeClientHello()
	transcript.Write(hello)
	c.layer.output = slices.Concat([]byte{recordHandshake}, encodeUint16s(tls.VersionTLS10), encodeVector(hello))
	_, serverHello, err := c.readRecord()
	if err != nil {
		return err
	}
	transcript.Write(serverHello)
	secret, err := readSharedSecret(serverHello)
	if err != nil {
		return err
	}
	deriveSecret := func(label string) []byte { return expandLabel(secret, label, transcript.Sum(nil), sha256.Size) }
	secret = extractSecret(secret, handshakeSalt)
	clientSecret := deriveSecret("c hs traffic")
	c.input, c.output = newRecordCipher(deriveSecret("s hs traffic")), newRecordCipher(clientSecret)
	for isFinished := false; !isFinished; {
		contentType, content, err := c.readRecord()
		if err != nil {
			return err
		} else if contentType == recordHandshake {
			transcript.Write(content)
			isFinished = bytes.HasPrefix(content, []byte{messageFinished})
		}
	}
	verifyData := computeMAC(expandLabel(clientSecret, "finished", nil, sha256.Size), transcript.Sum(nil))
	c.writeRecord(recordHandshake, append([]byte{messageFinished, 0}, encodeVector(verifyData)...))
	secret = extractSecret(make([]byte, sha256.Size), expandLabel(secret, "derived", emptyHash[:], sha256.Size))
	c.input, c.output = newRecordCipher(deriveSecret("s ap traffic")), newRecordCipher(deriveSecret("c ap traffic"))
	return nil
}

// Read returns the content of one record, for which buffer must have maxRecordBytes. An alert ends the input.
func (c *nullKeyClient) Read(buffer []byte) (int, error) {
	if !c.layer.isEstablished {
		return 0, io.ErrUnexpectedEOF
	}
	contentType, content, err := c.readRecord()
	if err != nil {
		return 0, err
	} else if contentType != recordData {
		return 0, io.EOF
	}
	return copy(buffer, content), nil
}

func (c *nullKeyClient) Write(data []byte) (int, error) {
	for content := range slices.Chunk(data, maxRecordBytes) {
		c.writeRecord(recordData, content)
	}
	return len(data), nil
}

func (c *nullKeyClient) writeRecord(contentType byte, content []byte) {
	length, start := len(content)+1+c.output.aead.Overhead(), len(c.layer.output)
	record := append(slices.Grow(c.layer.output, recordHeaderBytes+length), recordData)
	record = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(record, tls.VersionTLS12), uint16(length))
	record = append(append(record, content...), contentType)
	end := start + recordHeaderBytes
	c.layer.output = c.output.aead.Seal(record[:end], c.output.takeNonce(), record[end:], record[start:end])
}

// readRecord decrypts the next record within the layer's input.
func (c *nullKeyClient) readRecord() (contentType byte, content []byte, err error) {
	layer := c.layer
	for {
		if len(c.partial) > 0 && len(layer.input) > 0 {
			layer.input, c.partial = append(c.partial, layer.input...), nil
		}
		if input := layer.input; len(input) >= recordHeaderBytes {
			if end := recordHeaderBytes + int(binary.BigEndian.Uint16(input[3:])); len(input) >= end {
				layer.input = input[end:]
				return c.openRecord(input[:recordHeaderBytes], input[recordHeaderBytes:end])
			}
		}
		c.partial, layer.input = append(c.partial, layer.input...), nil
		if !layer.waitForInput() {
			return 0, nil, eventloop.ErrWouldBlock
		}
	}
}

func (c *nullKeyClient) openRecord(header, body []byte) (contentType byte, content []byte, err error) {
	if header[0] != recordData || c.input.aead == nil {
		return header[0], body, nil
	}
	content, err = c.input.aead.Open(body[:0], c.input.takeNonce(), body, header)
	if err != nil || len(content) == 0 {
		return 0, nil, err
	}
	return content[len(content)-1], content[:len(content)-1], nil
}
