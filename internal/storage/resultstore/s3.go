package resultstore

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	cloudaws "gocloud.dev/aws"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes bounds what a socket accepts ahead of the network, so that the reads of an upload's body show its
	// progress. The kernel would otherwise buffer megabytes.
	maxUnsentBytes = 64 << 10
	// maxIdleConnections exceeds a worker's concurrent operations. The SDK's default of 10 makes most of them dial.
	maxIdleConnections = 256
)

// openS3Bucket is blob.OpenBucket with a client that reports the progress of uploads.
func openS3Bucket(ctx context.Context, location *url.URL) (*blob.Bucket, error) {
	parameters := location.Query()
	usesPathStyle := parameters.Get("use_path_style") == "true"
	parameters.Del("use_path_style")
	// The SDK would log every response without a checksum of its own, and the blocks have theirs.
	parameters.Set("response_checksum_validation", "when_required")
	config, err := cloudaws.V2ConfigFromURLParams(ctx, parameters)
	if err != nil {
		return nil, err
	}
	client := s3.NewFromConfig(config, func(options *s3.Options) {
		options.UsePathStyle = usesPathStyle
		options.HTTPClient = progressClient{options.HTTPClient.(*awshttp.BuildableClient).
			WithDialerOptions(func(dialer *net.Dialer) { dialer.Control = limitUnsentBytes }).
			WithTransportOptions(func(transport *http.Transport) {
				transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
			})}
	})
	return s3blob.OpenBucket(ctx, client, location.Host,
		&s3blob.Options{RequestChecksumCalculation: config.RequestChecksumCalculation})
}

func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Without the option, progress is only reported in larger steps.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// progressClient calls recordProgress while it sends the body of a request.
type progressClient struct{ aws.HTTPClient }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	if ctx := request.Context(); request.Body != nil && request.Body != http.NoBody {
		request.Body = progressReader{request.Body, func() { recordProgress(ctx) }}
	}
	return c.HTTPClient.Do(request)
}

// deleteObject needs only the permission to delete. For S3, Bucket.Delete first sends HEAD, which needs that to get.
func (s *Store) deleteObject(ctx context.Context, bucket *blob.Bucket, key string) error {
	var client *s3.Client
	if !bucket.As(&client) {
		return bucket.Delete(ctx, key)
	}
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.location.Host, Key: &key})
	return err
}
